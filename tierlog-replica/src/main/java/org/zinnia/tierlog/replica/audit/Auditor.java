package org.zinnia.tierlog.replica.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.BlockSource;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.ordering.block.LogState;
import org.zinnia.tierlog.ordering.block.Sequencer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Recomputes a log from its batches and compares it with what quorums have certified: each block's
 * hash chain and certificate, each lane's chain up to the cut, each client signature, the log's
 * size and root, and the executed state. It follows epochs and membership changes through their
 * boundaries. Its memory does not grow with the number of blocks.
 */
public final class Auditor {
  private static final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long index;
    private final long lastIndex;

    ViolationException(long index, long lastIndex, String cause) {
      super(cause);
      this.index = index;
      this.lastIndex = lastIndex;
    }
  }

  /** While execution was stopped for longer, a waiting block retains only its checkpoint. */
  private static final int MAX_RESUMABLE_LAG_BLOCKS = 64;

  private final Function<List<Bytes>, Stream<Bytes>> batchStreamer;
  private final Epoch firstEpoch;
  private final ExecutionState state;
  private final StreamCounters counters = new StreamCounters(Map.of());

  private final CertifiedExecution execution;

  private final List<Checkpoint> boundaries = new ArrayList<>();
  private @Nullable AuditState lastState;
  private EpochStart end;
  private Checkpoint verified = Checkpoint.GENESIS;
  private @Nullable Checkpoint missingCheckpoint;
  private long byteCount;

  /** The height of the base snapshot from which this audit has started, or 0. */
  private long baseHeight;

  /**
   * Creates an auditor of the empty log. {@code machine} must be in its genesis state.
   *
   * @param batchStreamer streams a block's batches, in parallel if it wishes
   */
  public Auditor(
      Epoch firstEpoch, StateMachine machine, Function<List<Bytes>, Stream<Bytes>> batchStreamer) {
    this.batchStreamer = batchStreamer;
    this.firstEpoch = firstEpoch;
    this.state = new ExecutionState(firstEpoch.getGenesis(), machine);
    this.execution = new CertifiedExecution(state);
    this.end = EpochStart.createAtTip(firstEpoch, RecoveredState.EMPTY.tip(), List.of());
  }

  /**
   * Continues an earlier audit.
   *
   * @throws IllegalArgumentException if {@code saved} is of another cluster
   */
  public void resumeFrom(AuditState saved) {
    Epoch epoch = end.epoch();
    Checks.checkArgument(
        saved.clusterId().equals(epoch.getClusterId()),
        "it belongs to cluster %s, expected %s",
        saved.clusterId(),
        epoch.getClusterId());
    for (Checkpoint boundary : saved.boundaries()) {
      epoch = epoch.createNext(boundary);
    }
    boundaries.addAll(saved.boundaries());
    execution.getStateDigests().putAll(saved.stateDigests());
    counters.advance(state.restoreChunks(saved.executedState().get(), epoch.getConfiguration()));
    end =
        EpochStart.createAtTip(
            epoch, new LogTip(saved.block(), Map.of(), saved.logAccumulator()), List.of());
    verified = saved.block().getCheckpoint();
    lastState = saved;
  }

  /**
   * Starts at the horizon of a pruned log, unless an earlier audit has passed it.
   *
   * @throws IllegalArgumentException if that audit has ended below the horizon
   * @throws IllegalStateException if the horizon is not proven, or its state is not the certified
   *     one
   */
  public void startFrom(PrunedStart start) {
    SnapshotManifest base = start.horizon().base();
    if (lastState != null) {
      Checks.checkArgument(
          getFirstHeight() > base.getHeight(),
          "the earlier audit ended at block %d, and the source is pruned up to block %d. Use another source, or a new state file to skip the blocks in between",
          getFirstHeight(),
          base.getHeight());
      return;
    }
    try {
      EpochChain epochs = start.verifyHorizon(firstEpoch);
      Epoch epoch = epochs.getEpochAfter(base.getHeight());
      List<Bytes> chunks = start.stateReader().get();
      Checks.checkArgument(!chunks.isEmpty(), "its state is damaged or missing");
      var _ = new StateHeader(base.summary(), chunks.getFirst());
      counters.advance(state.restoreChunks(chunks, epoch.getConfiguration()));
      epochs
          .getBoundaries(epoch.getNumber())
          .forEach(boundary -> boundaries.add(boundary.checkpoint()));
      end =
          EpochStart.createAtTip(
              epoch,
              new LogTip(
                  CommittedBlock.createFromProposal(base.block()), Map.of(), base.logAccumulator()),
              List.of());
    } catch (InvalidProofException | DecodeException | IllegalArgumentException e) {
      throw new IllegalStateException(
          "the horizon at height " + base.getHeight() + " is invalid: " + e.getMessage(), e);
    }
    baseHeight = base.getHeight();
    execution.startFrom(base.summary());
    verified = base.block().getBlock().checkpoint();
  }

  /**
   * Requires the source to contain {@code checkpoint}, which is later than any earlier audit. Its
   * height alone proves nothing, since a recovery plan reuses the heights of the blocks that it
   * discards.
   */
  public void requireCheckpoint(Checkpoint checkpoint) {
    missingCheckpoint = checkpoint;
  }

  /** Returns the height at which the source of {@link #auditLog} must start. */
  public long getFirstHeight() {
    return lastState == null ? baseHeight + 1 : lastState.block().getHeight();
  }

  /** Returns the state after a recent verified block, or null before there is one. */
  public @Nullable AuditState getLastState() {
    return lastState;
  }

  /**
   * Audits up to the source's end or the first violation, and reports progress after each block.
   */
  public AuditReport auditLog(BlockSource source, Consumer<AuditReport> onProgress) {
    try {
      if (lastState != null) {
        checkCondition(
            missingCheckpoint == null || missingCheckpoint.height() > verified.height(),
            "the earlier audit has verified another log than the cluster's");
        OrderedBlock first = readBlock(source);
        checkCondition(
            first != null
                && first.block().proposal().getRef().equals(lastState.block().proposal().getRef()),
            "the source does not have the block that the earlier audit ended at");
      }
      for (OrderedBlock block = readBlock(source); block != null; block = readBlock(source)) {
        auditBlock(block);
        onProgress.accept(createReport(null));
      }
      if (missingCheckpoint != null) {
        throw createViolation(
            "the source ends here, but the log has %d instructions in %d blocks"
                .formatted(missingCheckpoint.logSize(), missingCheckpoint.height()));
      }
      checkOtherRecords(source);
      return createReport(null);
    } catch (ViolationException e) {
      return createReport(
          new AuditReport.Violation(
              e.index, e.lastIndex, getNextHeight(), String.valueOf(e.getMessage())));
    }
  }

  private @Nullable OrderedBlock readBlock(BlockSource source) {
    try {
      return source.readNextBlock();
    } catch (DamagedStoreException | DecodeException e) {
      throw createViolation(String.valueOf(e.getMessage()));
    }
  }

  private void checkOtherRecords(BlockSource source) {
    List<Epoch> epochs = new ArrayList<>(List.of(firstEpoch));
    try {
      source.checkOtherRecords(certificate -> verifyCertificate(certificate, epochs));
    } catch (DamagedStoreException | DecodeException e) {
      throw createViolation(String.valueOf(e.getMessage()));
    }
  }

  /** Verifies a certificate of any audited epoch, and extends {@code epochs} up to that one. */
  private boolean verifyCertificate(OrderCertificate certificate, List<Epoch> epochs) {
    Checkpoint checkpoint = certificate.checkpoint();
    if (checkpoint.epoch() > boundaries.size()
        || (checkpoint.isBoundary() && !boundaries.contains(checkpoint))) {
      return false;
    }
    while (epochs.size() <= checkpoint.epoch()) {
      epochs.add(epochs.getLast().createNext(boundaries.get(epochs.size() - 1)));
    }
    return certificate.verify(epochs.get((int) checkpoint.epoch()));
  }

  private void auditBlock(OrderedBlock ordered) {
    CommittedBlock block = ordered.block();
    checkProposal(block);
    Checkpoint checkpoint = block.getCheckpoint();
    checkCondition(
        missingCheckpoint == null
            || missingCheckpoint.height() != checkpoint.height()
            || missingCheckpoint.equals(checkpoint),
        "the source has another log than the cluster, from this block or an earlier one");
    Epoch epoch = end.epoch();
    List<ScannedBatch> batches =
        batchStreamer
            .apply(ordered.batches())
            .map(batch -> ScannedBatch.scanEncoding(batch, epoch))
            .toList();
    LogState log = sequenceBatches(block.proposal().getBlock().cut(), batches);
    checkCondition(
        log.logSize() == checkpoint.logSize()
            && log.accumulator().computeRoot().equals(checkpoint.logRoot()),
        "the batches give another log than the block's checkpoint");
    checkStoredLayout(block, log, batches);
    executeBlock(block, log, batches);
    counters.advance(log.nextSequences());
    byteCount += ordered.batches().stream().mapToLong(Bytes::getLength).sum();
    if (checkpoint.isBoundary()) {
      boundaries.add(checkpoint);
    }
    if (block.certificate() != null) {
      verified = checkpoint;
      if (missingCheckpoint != null && checkpoint.height() >= missingCheckpoint.height()) {
        missingCheckpoint = null;
      }
    }
    end =
        EpochStart.createAtTip(
            checkpoint.isBoundary() ? epoch.createNext(checkpoint) : epoch,
            new LogTip(block, Map.of(), log.accumulator()),
            List.of());
  }

  /** A block without a certificate is confirmed by the hash chain from the next one that has it. */
  private void checkProposal(CommittedBlock block) {
    Proposal proposal = block.proposal();
    checkCondition(
        proposal.getEngine().equals(end.epoch().getValidators().getEngine())
            && proposal.getParent().equals(end.getRoot()),
        "the block does not extend the previous one");
    checkCondition(
        proposal.getBlock().cut().size() == end.epoch().getLaneCount(),
        "the block's cut does not have one tip for each lane");
    // The certificate is that of the last descendant, if there are any.
    ProposalRef parent = proposal.getRef();
    for (Proposal descendant : block.descendants()) {
      checkCondition(
          descendant.getParent().equals(parent), "the block is no ancestor of the certified one");
      parent = descendant.getRef();
    }
    OrderCertificate certificate = block.getOrderCertificate();
    checkCondition(
        certificate == null ? !block.getCheckpoint().isBoundary() : certificate.verify(end.epoch()),
        "the block is not committed by a quorum of epoch " + end.epoch().getNumber());
  }

  /** At a fault, sequencing what precedes it gives the first index that is affected. */
  private LogState sequenceBatches(List<LaneTip> cut, List<ScannedBatch> batches) {
    List<HeldBatch> held = new ArrayList<>();
    ProposalRef[] tips = end.getCut().stream().map(LaneTip::batch).toArray(ProposalRef[]::new);
    for (ScannedBatch batch : batches) {
      Proposal proposal = batch.proposal();
      int lane = proposal == null ? -1 : proposal.getEngine().lane();
      if (proposal != null && lane < tips.length && proposal.getParent().equals(tips[lane])) {
        tips[lane] = proposal.getRef();
        StoredBatch stored = new StoredBatch(lane, proposal.getRef(), held.size());
        held.add(new HeldBatch(proposal, stored, HeldBatch.createSlots(batch.bundles()), 0, 0));
      } else if (batch.fault() == null) {
        throw createViolation("a batch does not extend its lane");
      }
      if (batch.fault() != null) {
        long index = sequenceHeldBatches(cut, held).logSize();
        BundleHeader bundle = batch.faultyBundle();
        throw new ViolationException(
            index, bundle == null ? index : index + bundle.instructionCount() - 1, batch.fault());
      }
    }
    checkCondition(
        List.of(tips).equals(cut.stream().map(LaneTip::batch).toList()),
        "the batches are not those that the block's cut names");
    return sequenceHeldBatches(cut, held);
  }

  private LogState sequenceHeldBatches(List<LaneTip> cut, List<HeldBatch> held) {
    return Sequencer.sequenceBatches(
        getNextHeight(),
        LogState.createAt(end),
        counters::getNextSequence,
        cut,
        lane -> held.stream().filter(batch -> batch.stored().lane() == lane).toList());
  }

  /**
   * A replica that opens these records executes and serves their runs without sequencing the
   * batches again. A source that is not a disk has neither list.
   */
  private void checkStoredLayout(CommittedBlock block, LogState log, List<ScannedBatch> batches) {
    if (block.batches().isEmpty() && block.runs().isEmpty()) {
      return;
    }
    checkCondition(
        block.batches().size() == batches.size()
            && log.batches().stream()
                .allMatch(
                    computed -> {
                      StoredBatch stored = block.batches().get((int) computed.position());
                      return stored.lane() == computed.lane()
                          && stored.ref().equals(computed.ref());
                    }),
        "the commit record names other batches than those at its positions");
    List<StoredRun> expected =
        log.runs().stream()
            .map(
                run ->
                    new StoredRun(run.run(), getSourceIndex(log, run), run.offset(), run.length()))
            .toList();
    checkCondition(
        block.runs().equals(expected), "the commit record has other runs than its batches give");
  }

  /** Returns the index of the run's batch in {@link OrderedBlock#batches}. */
  private static int getSourceIndex(LogState log, StoredRun run) {
    return (int) log.batches().get(run.batchIndex()).position();
  }

  private void executeBlock(CommittedBlock block, LogState log, List<ScannedBatch> batches) {
    Checkpoint checkpoint = block.getCheckpoint();
    List<Map<BundleHeader, Bundle>> bundlesByBatch =
        batches.stream()
            .map(
                batch ->
                    batch.bundles().stream()
                        .collect(
                            Collectors.toMap(
                                VerifiedBundle::getHeader,
                                VerifiedBundle::getBundle,
                                (first, _) -> first)))
            .toList();
    ExecutionState.RunSource runs =
        log.runs().isEmpty()
            ? _ -> {}
            : visitor -> {
              for (StoredRun run : log.runs()) {
                int batchIndex = getSourceIndex(log, run);
                visitor.accept(
                    run.run(),
                    Objects.requireNonNull(bundlesByBatch.get(batchIndex).get(run.run().bundle())));
              }
            };
    long height = checkpoint.executedHeight();
    boolean isResumable =
        block.getCheckpoint().executedHeight() >= baseHeight
            && block.certificate() != null
            && block.getHeight() - height <= MAX_RESUMABLE_LAG_BLOCKS;
    checkCondition(
        execution.addBlock(
            block, runs, isResumable ? () -> captureState(block, log.accumulator()) : null),
        "execution up to height " + height + " gives another state than the block's checkpoint");
  }

  private void captureState(CommittedBlock block, MerkleAccumulator logAccumulator) {
    lastState =
        new AuditState(
            firstEpoch.getClusterId(),
            boundaries.stream().filter(boundary -> boundary.height() <= block.getHeight()).toList(),
            block,
            logAccumulator,
            new TreeMap<>(execution.getStateDigests()),
            state.captureChunks(block.proposal().getRef()));
  }

  private long getNextHeight() {
    return end.getCheckpoint().height() + 1;
  }

  private void checkCondition(boolean condition, String cause) {
    if (!condition) {
      throw createViolation(cause);
    }
  }

  /** Names the first index of the next block. */
  private ViolationException createViolation(String cause) {
    long index = end.getCheckpoint().logSize();
    return new ViolationException(index, index, cause);
  }

  private AuditReport createReport(AuditReport.@Nullable Violation violation) {
    return new AuditReport(
        verified, end.getCheckpoint().height() - verified.height(), byteCount, violation);
  }
}
