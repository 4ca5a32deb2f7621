package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** The highest verified certificates of one engine, which all of its parts read. */
final class HighestCertificates {
  private final ValidatorSet validators;
  private final SafetyRules safety;
  private QuorumCertificate highest;
  private @Nullable QuorumCertificate highestCommit;

  HighestCertificates(ValidatorSet validators, SafetyRules safety) {
    this.validators = validators;
    this.safety = safety;
    this.highest = safety.getState().lock();
  }

  QuorumCertificate getHighest() {
    return highest;
  }

  void setHighest(QuorumCertificate certificate) {
    highest = certificate;
  }

  @Nullable QuorumCertificate getHighestCommit() {
    return highestCommit;
  }

  void setHighestCommit(@Nullable QuorumCertificate certificate) {
    highestCommit = certificate;
  }

  long getCommittedHeight() {
    return highestCommit == null ? 0 : highestCommit.getCommitted().height();
  }

  boolean isNewCommit(QuorumCertificate certificate) {
    return certificate.isCommit() && certificate.getCommitted().height() > getCommittedHeight();
  }

  Progress getProgress() {
    return new Progress(highest, highestCommit, safety.getState().timeoutVotes());
  }

  /** Returns whether this validator is in the epoch's first view, and has seen no vote in it. */
  boolean isFirstViewUnused() {
    QuorumCertificate genesis = validators.getGenesisCertificate();
    return safety.getState().view().equals(genesis.getView())
        && highest.equals(genesis)
        && safety.getState().lastVoted().equals(genesis.statement());
  }

  /**
   * Returns whether the view has a leader and a next round. A corrupted committee can certify one
   * that has not, and that must not stop its correct members, which also vote in tier 2. A correct
   * replica that has not learned of a recovery plan may send a view of an earlier term.
   */
  boolean isUsable(View view) {
    return !validators.isDiscarded(view)
        && view.round() < Limits.MAX_COUNTER
        && view.candidate() < validators.getCandidateCount();
  }
}
