package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * The engine's traffic with its validators, and its memory of which of them have proved to be
 * faulty.
 */
final class Peers {
  /** Covers the certificates that a full pipeline and a view change refer to at one time. */
  private static final int VERIFIED_CACHE_SIZE = 4 * EngineConfig.PIPELINE_DEPTH;

  /** At least the square root of the largest membership. */
  static final int GROUP_SIZE = 32;

  private final ValidatorSet validators;
  private final int earlyTimeoutThreshold;
  private final int self;
  private final List<Integer> others;
  private final EngineHost host;
  private final StepClock clock;
  private final Deque<EngineMessage> loopback = new ArrayDeque<>();
  private final BitSet faultyMembers = new BitSet();
  private final SequencedSet<Certificate> verifiedCertificates = new LinkedHashSet<>();

  Peers(EngineConfig config, EngineHost host, StepClock clock) {
    this.validators = config.validators();
    // Lying hubs could make enough validators suspect a correct leader to complete a majority.
    this.earlyTimeoutThreshold =
        config.usesHubs() ? validators.getQuorum() : validators.getEarlyTimeoutThreshold();
    this.self = config.self();
    this.others = validators.getMembers().stream().filter(member -> member != self).toList();
    this.host = host;
    this.clock = clock;
  }

  /** Sends a message. One to this validator itself is queued, so that no handler is re-entered. */
  void send(int member, EngineMessage message) {
    if (member == self) {
      loopback.add(message);
      clock.requestPoll();
    } else {
      host.multicast(List.of(member), message);
    }
  }

  /** Sends to all validators, this one included. */
  void broadcast(EngineMessage message) {
    host.multicast(others, message);
    send(self, message);
  }

  /** Sends to the other validators that {@code filter} accepts. */
  void multicast(Predicate<Integer> filter, EngineMessage message) {
    host.multicast(others.stream().filter(filter).toList(), message);
  }

  /**
   * Sends to one group of {@link #GROUP_SIZE} consecutive validators. Consecutive senders, and
   * consecutive attempts of one sender, address consecutive groups, so two hops reach everyone.
   */
  void sendToGroup(int attemptIndex, EngineMessage message) {
    int groupCount = Math.ceilDiv(validators.getSize(), GROUP_SIZE);
    int group = Math.floorMod(validators.getIndex(self) + attemptIndex, groupCount);
    multicast(
        member -> validators.getIndex(member) * groupCount / validators.getSize() == group,
        message);
  }

  ProposalTracer getTracer() {
    return clock.getTracer();
  }

  @Nullable EngineMessage takeLoopback() {
    return loopback.poll();
  }

  /** Returns whether the member is a validator that has not sent a bad signature or certificate. */
  boolean isAccepted(int member) {
    return validators.contains(member) && !faultyMembers.get(member);
  }

  /** Ignores the member for the rest of the epoch, which bounds the pairings that it can cause. */
  void markFaulty(int member, String cause) {
    faultyMembers.set(member);
    host.onMisbehavior(member, cause + " in " + validators.getEngine());
  }

  void onInvalidForwardedShare(int member) {
    host.onInvalidForwardedVote(member);
  }

  /** Returns how many timeout votes end a round that has a commit certificate. */
  int getEarlyTimeoutThreshold() {
    return earlyTimeoutThreshold;
  }

  /** Verifies a certificate, and marks the sender of an invalid one as faulty. */
  boolean verify(int sender, Certificate certificate) {
    if (verifiedCertificates.contains(certificate)) {
      return true;
    }
    if (!isValid(certificate)) {
      markFaulty(sender, "invalid certificate for " + certificate.statement());
      return false;
    }
    addVerified(certificate);
    return true;
  }

  private boolean isValid(Certificate certificate) {
    if (!(certificate
            instanceof
            TimeoutCertificate(
                TimeoutStatement statement,
                AggregateSignature signature,
                QuorumCertificate commit))
        || commit == null) {
      return validators.verifyCertificate(certificate);
    }
    return commit.isCommit()
        && commit.getView().round() == statement.round()
        && statement.engine().equals(validators.getEngine())
        && signature.signers().length() <= validators.getSize()
        && signature.signers().cardinality() >= earlyTimeoutThreshold
        && validators.verifySignature(statement, signature)
        && (verifiedCertificates.contains(commit) || validators.verifyCertificate(commit));
  }

  /**
   * Returns a verified certificate with the same statement, or else {@code certificate}. An empty
   * signer set changes what a vote commits, so the two must agree in that too.
   */
  QuorumCertificate selectVerifiedEquivalent(QuorumCertificate certificate) {
    for (Certificate verified : verifiedCertificates) {
      if (verified instanceof QuorumCertificate votes
          && votes.statement().equals(certificate.statement())
          && votes.signature().signers().isEmpty() == certificate.signature().signers().isEmpty()) {
        return votes;
      }
    }
    return certificate;
  }

  void addVerified(Certificate certificate) {
    if (verifiedCertificates.add(certificate)
        && verifiedCertificates.size() > VERIFIED_CACHE_SIZE) {
      verifiedCertificates.removeFirst();
    }
  }
}
