package org.zinnia.tierlog.core.port;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * A committed block with the result of sequencing it.
 *
 * @param certificate the commit certificate of the block, or of its last descendant; null if the
 *     block was committed only as an ancestor of a later one. A boundary block always has one.
 * @param descendants empty, except for a boundary block that was committed as the ancestor of
 *     these. They repeat its checkpoint and have no height in the log.
 * @param batches the batches that the block orders; those of one lane are in ascending order
 * @param runs the runs that it adds to the log, by index
 */
public record CommittedBlock(
    Proposal proposal,
    @Nullable QuorumCertificate certificate,
    List<Proposal> descendants,
    List<StoredBatch> batches,
    List<StoredRun> runs) {
  /** Returns a block whose certificate, batches and runs are not known. */
  public static CommittedBlock createFromProposal(Proposal proposal) {
    return new CommittedBlock(proposal, null, List.of(), List.of(), List.of());
  }

  /**
   * Returns the commit certificates that {@code blocks} carry for their ancestors, by ancestor. A
   * lying leader may have made one up, so each needs verification.
   */
  public static Map<ProposalRef, QuorumCertificate> findEmbeddedCertificates(
      List<Proposal> blocks) {
    return blocks.stream()
        .map(Proposal::getJustify)
        .filter(QuorumCertificate::isCommit)
        .collect(
            Collectors.toMap(
                QuorumCertificate::getCommitted, Function.identity(), (first, _) -> first));
  }

  public long getHeight() {
    return proposal.getHeight();
  }

  public Checkpoint getCheckpoint() {
    return proposal.getBlock().checkpoint();
  }

  /**
   * Returns the order certificate of this block's checkpoint, or null if it has none of its own.
   */
  public @Nullable OrderCertificate getOrderCertificate() {
    Proposal committed = descendants.isEmpty() ? proposal : descendants.getLast();
    return certificate == null
        ? null
        : new OrderCertificate(getCheckpoint(), committed.getHeaderDigest(), certificate);
  }

  /**
   * Returns this block with only the batches that pass {@code isHeld}, followed by {@link
   * StoredBatch#ABSENT} for the runs of the others.
   */
  public CommittedBlock retainBatches(Predicate<StoredBatch> isHeld) {
    List<StoredBatch> held = batches.stream().filter(isHeld).toList();
    List<StoredRun> locatedRuns = new ArrayList<>();
    for (StoredRun run : runs) {
      int batchIndex = held.indexOf(batches.get(run.batchIndex()));
      locatedRuns.add(
          new StoredRun(
              run.run(), batchIndex < 0 ? held.size() : batchIndex, run.offset(), run.length()));
    }
    return new CommittedBlock(
        proposal,
        certificate,
        descendants,
        Stream.concat(held.stream(), Stream.of(StoredBatch.ABSENT)).toList(),
        locatedRuns);
  }

  /** Returns the log accumulator after this block's runs, given the one before them. */
  public MerkleAccumulator extendAccumulator(MerkleAccumulator previous) {
    return runs.isEmpty()
        ? previous
        : previous.appendLeaf(Run.computeBlockRoot(runs.stream().map(StoredRun::run).toList()));
  }
}
