package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.core.port.ReplicaListener;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Verifies lane certificates off the protocol thread, in one pairing batch at a time.
 *
 * <p>A voter stores a block and syncs its vote meanwhile, so a held block may have an invalid lane
 * certificate. No vote leaves for such a block or its descendants, so none is ever certified.
 */
final class CutVerifier {
  private final ReplicaListener listener;
  private final Epoch epoch;
  private final List<Lane> lanes;
private final Chain chain;

  /** Each block follows its parent. */
  private final SequencedMap<ProposalRef, Check> checks = new LinkedHashMap<>();

  private final Set<ProposalRef> invalidBlocks = new HashSet<>();
  private boolean isBusy;

  private record Check(Proposal block, Runnable onInvalid, List<Runnable> votes) {}

  CutVerifier(ReplicaListener listener, Epoch epoch, List<Lane> lanes, Chain chain) {
    this.listener = listener;
    this.epoch = epoch;
    this.lanes = lanes;
this.chain = chain;
  }

  /**
   * Starts to check a block that is about to be held. Its parent is certified, or has been added.
   *
   * @param onInvalid runs if the block itself has an invalid certificate
   */
  void addBlock(Proposal block, Runnable onInvalid) {
    
if (checks.isEmpty()) {
  invalidBlocks.removeIf(invalid -> invalid.height() <= chain.getRoot().height());
}
checks.putIfAbsent(block.getRef(), new Check(block, onInvalid, new ArrayList<>()));
    runChecks();
  }

  /** Runs {@code vote} once a held block and its ancestors have passed, and otherwise never. */
  void runOnceValid(ProposalRef block, Runnable vote) {
    Check check = checks.get(block);
    if (check != null) { check.votes().add(vote); } else if (chain.holds(block) && !invalidBlocks.contains(block)) {
      vote.run();
    }
  }

  /** Verifies the newest certificates of the lanes, so that a leader's next block need not. */
  void verifyAhead() {
    List<QuorumCertificate> certificates =
        isBusy ? List.of() : lanes.stream().map(Lane::getCommitted).filter(Objects::nonNull).filter(this::isUnverified).toList();
    if (!certificates.isEmpty()) {
      submitBatch(
          certificates,
          isValid -> {
            if (!isValid) {
              // Rejects the sources of the invalid ones.
              certificates.forEach(certificate -> getLane(certificate).verifyCertificate(certificate));
            }
          });
    }
  }


  private void runChecks() {
    while (!isBusy && !checks.isEmpty()) {
      Check check = checks.firstEntry().getValue();
      List<QuorumCertificate> certificates =
          check.block().getBlock().cut().stream()
              .map(LaneTip::certificate)
              .filter(Objects::nonNull)
              .filter(this::isUnverified)
              .toList();
      if (invalidBlocks.contains(check.block().getParent())) {
        finishCheck(check, false);
      } else if (certificates.isEmpty()) {
        finishCheck(check, true);
      } else {
        submitBatch(
            certificates,
            isValid -> {
              if (!isValid) {
                check.onInvalid().run();
              }
              finishCheck(check, isValid);
            });
      }
    }
  }

  private void finishCheck(Check check, boolean isValid) {
    checks.remove(check.block().getRef());
    if (isValid) {
      check.votes().forEach(Runnable::run);
    } else {
      invalidBlocks.add(check.block().getRef());
    }
  }

  private void submitBatch(List<QuorumCertificate> certificates, Consumer<Boolean> onResult) {
    isBusy = true;
    listener.submitVerification(
        () -> epoch.verifyLaneCertificates(certificates),
        isValid -> {
          if (isValid) {
            certificates.forEach(
                certificate -> getLane(certificate).getCertificates().addVerified(certificate));
          }
          onResult.accept(isValid);
          isBusy = false;
          runChecks();
        });
  }

  private boolean isUnverified(QuorumCertificate certificate) {
    return !getLane(certificate).getCertificates().isVerified(certificate);
  }

  private Lane getLane(QuorumCertificate certificate) {
    return lanes.get(certificate.statement().engine().lane());
  }
}
