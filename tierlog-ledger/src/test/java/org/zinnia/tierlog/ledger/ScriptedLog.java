package org.zinnia.tierlog.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * Commits blocks to a real store as a replica would, without agreement. Certificates name the right
 * block but carry no signature. After a crash of the store, the lost blocks can be committed again.
 */
public final class ScriptedLog {
  private static final int BUNDLES_PER_BATCH = 25;

  private final Epoch epoch;
  private final Map<Long, MerkleAccumulator> accumulators =
      new HashMap<>(Map.of(0L, MerkleAccumulator.EMPTY));
  private SegmentStore store;
  private int blockIntervalMs = 1;

  /** Formats {@code disk}. */
  public ScriptedLog(Epoch epoch, Disk disk) {
    this.epoch = epoch;
    SegmentStore.format(disk, epoch.getClusterId(), 0);
    openStore(disk);
  }

  /** Opens the store again, after a crash of {@code disk}. */
  public void openStore(Disk disk) {
    store = SegmentStore.open(disk, epoch.getClusterId(), 0, StoreOptions.DEFAULT);
  }

  void setBlockIntervalMs(int intervalMs) {
    blockIntervalMs = intervalMs;
  }

  public SegmentStore getStore() {
    return store;
  }

  public CommittedBlock commitBlock(Bundle... bundles) {
    return commitBlock(List.of(bundles), null, /* hasCertificate= */ true);
  }

  /**
   * Commits the next block, which must have at most one bundle of each stream.
   *
   * @param executed the state that the block certifies, or null to repeat its parent's
   */
  public CommittedBlock commitBlock(
      List<Bundle> bundles, @Nullable StateSummary executed, boolean hasCertificate) {
    long height = store.getCommittedHeight() + 1;
    Proposal parent = height == 1 ? null : store.readBlock(height - 1).proposal();
    Checkpoint previous = parent == null ? Checkpoint.GENESIS : parent.getBlock().checkpoint();
    List<List<Bundle>> bodies =
        bundles.stream().gather(Gatherers.windowFixed(BUNDLES_PER_BATCH)).toList();
    List<StoredRun> runs = sequenceBundles(bundles, previous.logSize());
    MerkleAccumulator accumulator = accumulators.get(height - 1);
    if (!runs.isEmpty()) {
      accumulator =
          accumulator.appendLeaf(Run.computeBlockRoot(runs.stream().map(StoredRun::run).toList()));
    }
    accumulators.put(height, accumulator);
    Checkpoint checkpoint =
        new Checkpoint(
            0,
            height,
            height * blockIntervalMs,
            runs.isEmpty() ? previous.logSize() : runs.getLast().run().getEndIndex(),
            accumulator.computeRoot(),
            executed == null ? previous.executedHeight() : executed.block().height(),
            executed == null ? previous.stateDigest() : executed.computeDigest(),
            null);
    List<StoredBatch> batches = bodies.stream().map(body -> appendBatch(body, height)).toList();
    QuorumCertificate genesis = epoch.getValidators().getGenesisCertificate();
    Proposal proposal =
        new Proposal(
            View.FIRST,
            parent == null ? genesis.getProposal() : parent.getRef(),
            genesis,
            List.of(),
            new Block(
                List.of(new LaneTip(new ProposalRef(height, Hash.ZERO), null)), checkpoint, null));
    VoteStatement commit =
        new VoteStatement(
            proposal.getEngine(),
            View.FIRST,
            new ProposalRef(height + 1, Hash.ZERO),
            proposal.getRef());
    QuorumCertificate certificate =
        hasCertificate ? new QuorumCertificate(commit, AggregateSignature.NONE) : null;
    CommittedBlock block = new CommittedBlock(proposal, certificate, List.of(), batches, runs);
    store.appendCommit(block);
    return block;
  }

  private List<StoredRun> sequenceBundles(List<Bundle> bundles, long firstIndex) {
    List<StoredRun> runs = new ArrayList<>();
    long index = firstIndex;
    int offset = 0;
    for (int i = 0; i < bundles.size(); i++) {
      Bundle bundle = bundles.get(i);
      offset = i % BUNDLES_PER_BATCH == 0 ? 0 : offset;
      long skippedCount = store.getNextSequence(bundle.getStream()) - bundle.getFirstSequence();
      int length = bundle.toBytes().getLength();
      if (skippedCount >= 0 && skippedCount < bundle.getInstructionCount()) {
        Run run = new Run(bundle.computeHeader(), (int) skippedCount, index);
        runs.add(new StoredRun(run, i / BUNDLES_PER_BATCH, offset, length));
        index = run.getEndIndex();
      }
      offset += length;
    }
    return runs;
  }

  private StoredBatch appendBatch(List<Bundle> bundles, long height) {
    BatchBody body =
        BatchBody.concatenate(
            bundles.stream().map(bundle -> VerifiedBundle.verify(bundle, epoch)).toList());
    QuorumCertificate genesis = epoch.getCommittees().getFirst().getGenesisCertificate();
    Proposal batch =
        new Proposal(
            View.FIRST,
            new ProposalRef(height - 1, Hash.ZERO),
            genesis,
            List.of(),
            body.getBatch());
    return new StoredBatch(0, batch.getRef(), store.appendBatch(batch, body.getEncoding()));
  }
}
