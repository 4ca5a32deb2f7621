package org.zinnia.tierlog.dissemination.lane;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.LaneEvidence;

/**
 * Looks in what a replica has received of one lane for proof that the lane's committee is
 * corrupted.
 */
final class EvidenceFinder {
  private static final int MAX_ORDERED_CERTIFICATES = 64;

  /** A batch's commit certificate arrives up to two pipelines after it. */
  private static final int MAX_INVALID_BATCHES = 2 * EngineConfig.PIPELINE_DEPTH + 1;

  private final LaneChain chain;
  private final LaneCertificates certificates;
  private final Predicate<QuorumCertificate> verifier;

  /**
   * The certificates of the latest ordered tips, by height, for a conflicting one that arrives
   * late.
   */
  private final NavigableMap<Long, QuorumCertificate> ordered = new TreeMap<>();

  private final SequencedMap<ProposalRef, DisseminationMessage.InvalidBatchDelivery>
      invalidBatches = new LinkedHashMap<>();
  private @Nullable LaneEvidence evidence;

  /**
   * Creates a finder; {@code verifier} checks a certificate that has been offered to {@code
   * certificates}.
   */
  EvidenceFinder(
      LaneChain chain, LaneCertificates certificates, Predicate<QuorumCertificate> verifier) {
    this.chain = chain;
    this.certificates = certificates;
    this.verifier = verifier;
  }

  @Nullable LaneEvidence getEvidence() {
    return evidence;
  }

  void onOrdered(QuorumCertificate certificate) {
    ordered.put(certificate.getCommitted().height(), certificate);
    if (ordered.size() > MAX_ORDERED_CERTIFICATES) {
      ordered.pollFirstEntry();
    }
  }

  /**
   * Returns whether a certificate at or below the ordered tip is worth keeping, because it
   * contradicts the log.
   */
  boolean contradictsOrder(ProposalRef committed) {
    QuorumCertificate known = ordered.get(committed.height());
    return known != null && !known.commits(committed);
  }

  void onInvalidBatch(DisseminationMessage.InvalidBatchDelivery delivery) {
    if (new Encoder().writeList(delivery.bundles()).getLength() < LaneEvidence.MAX_BYTES) {
      invalidBatches.put(delivery.proposal().getRef(), delivery);
    }
    if (invalidBatches.size() > MAX_INVALID_BATCHES) {
      invalidBatches.pollFirstEntry();
    }
  }

  /**
   * Examines the known certificates. {@code highest} commits the highest held batch that any does.
   */
  void search(@Nullable QuorumCertificate highest) {
    if (evidence == null && highest != null) {
      searchFork(highest);
    }
    QuorumCertificate late =
        evidence == null ? certificates.findHighest(this::contradictsOrder) : null;
    if (late != null && verifier.test(late)) {
      accept(
          new LaneEvidence.Fork(
              Objects.requireNonNull(ordered.get(late.getCommitted().height())), late, List.of()));
    }
    QuorumCertificate commit =
        evidence == null && !invalidBatches.isEmpty()
            ? certificates.findHighest(invalidBatches::containsKey)
            : null;
    if (commit != null && verifier.test(commit)) {
      DisseminationMessage.InvalidBatchDelivery batch =
          Objects.requireNonNull(invalidBatches.remove(commit.getCommitted()));
      accept(new LaneEvidence.InvalidBatch(commit, batch.proposal(), batch.bundles()));
    }
  }

  private void searchFork(QuorumCertificate highest) {
    List<HeldBatch> path = chain.getPath(0, highest.getCommitted());
    long rootHeight = chain.getRoot().height();
    QuorumCertificate conflicting =
        certificates.findHighest(
            batch -> {
              long index = batch.height() - rootHeight - 1;
              return index >= 0
                  && index < path.size()
                  && !path.get((int) index).getRef().equals(batch);
            });
    if (conflicting == null || !verifier.test(conflicting)) {
      return;
    }
    LaneEvidence.Fork fork = findForkOfOneRank(path);
    if (fork != null && verifier.test(fork.lower()) && verifier.test(fork.higher())) {
      accept(fork);
    }
    if (evidence != null) {
      return;
    }

    // Two certificates for one height need no path.
    int aboveIndex = (int) (conflicting.getCommitted().height() - rootHeight);
    QuorumCertificate sibling = certificates.findHighest(path.get(aboveIndex - 1).getRef()::equals);
    if (sibling != null && verifier.test(sibling)) {
      accept(new LaneEvidence.Fork(conflicting, sibling, List.of()));
    } else if (verifier.test(highest)) {
      List<HeldBatch> above = path.subList(aboveIndex, path.size());
      accept(
          new LaneEvidence.Fork(
              conflicting, highest, above.stream().map(HeldBatch::proposal).toList()));
    }
  }

  /** Returns an unverified fork from {@code path} that names its double signers, or null. */
  private LaneEvidence.@Nullable Fork findForkOfOneRank(List<HeldBatch> path) {
    Set<ProposalRef> pathRefs = path.stream().map(HeldBatch::getRef).collect(Collectors.toSet());
    Map<Rank, QuorumCertificate> pathCertificates = new HashMap<>();
    certificates.listCertificates(pathRefs::contains).stream()
        .sorted(Comparator.comparingLong(certificate -> certificate.getCommitted().height()))
        .forEachOrdered(certificate -> pathCertificates.put(certificate.getRank(), certificate));
    for (QuorumCertificate lower :
        certificates.listCertificates(
            batch -> batch.height() > chain.getRoot().height() && !pathRefs.contains(batch))) {
      QuorumCertificate higher = pathCertificates.get(lower.getRank());
      long lowerHeight = lower.getCommitted().height();
      if (higher != null && higher.getCommitted().height() >= lowerHeight) {
        List<HeldBatch> above = chain.getPath(lowerHeight, higher.getCommitted());
        return new LaneEvidence.Fork(
            lower, higher, above.stream().map(HeldBatch::proposal).toList());
      }
    }
    return null;
  }

  private void accept(LaneEvidence found) {
    if (found.toBytes().getLength() <= LaneEvidence.MAX_BYTES) {
      evidence = found;
    }
  }
}
