package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommitReader;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Backfills a stopped replica's store from an archive, which it trusts no more than a peer. A
 * {@link SpanExtender} verifies each block and batch, and writes the store's own records. No run,
 * Merkle node or safety state of the archive is used, and no snapshot but the certified one at its
 * horizon.
 */
public final class ArchiveImport {
  /** A range's first block that the archive did not supply in a valid form. */
  public record Failure(long height, String cause) {}

  /** Each sync advances the index checkpoint, which bounds the replay after an interruption. */
  private static final int BLOCKS_PER_SYNC = 32;

  private final int member;
  private final ReplicaStore store;
  private final EpochChain storeEpochs;
  private final EpochChain clusterEpochs;
  private final LongConsumer onSynced;
  private long importedBlockCount;

  /**
   * Prepares an import into {@code store}.
   *
   * @param clusterEpochs the boundaries known from elsewhere, which show what recovery plans have
   *     discarded
   * @param onSynced takes the number of imported blocks whenever they are durable
   */
  public ArchiveImport(
      int member, ReplicaStore store, EpochChain clusterEpochs, LongConsumer onSynced) {
    this.member = member;
    this.store = store;
    this.storeEpochs = new EpochChain(clusterEpochs.getEpoch(0));
    this.clusterEpochs = clusterEpochs;
    this.onSynced = onSynced;
  }

  /**
   * Imports each range that the store lacks, up to its first failure. What precedes that is kept.
   *
   * @param archive returns a reader that starts at a height
   * @param maxHeight the height up to which the log may grow
   */
  public List<Failure> importBlocks(LongFunction<CommitReader> archive, long maxHeight) {
    List<Failure> failures = new ArrayList<>();
    for (Span range : listRanges(maxHeight)) {
      SpanExtender extender;
      try {
        extender =
            new SpanExtender(
                member,
                store,
                storeEpochs,
                new CommitVerifier(storeEpochs),
                StoreReads.BLOCKING,
                this::onBlockAppended,
                range);
      } catch (HistoryUnavailableException e) {
        failures.add(
            new Failure(
                range.baseHeight() + 1,
                "the data directory lacks the block before it: " + e.getMessage()));
        continue;
      }
      CommitReader reader = archive.apply(range.baseHeight() + 1);
      new RangeImport(member, extender, reader, List.of(storeEpochs, clusterEpochs))
          .importBlocks()
          .ifPresent(cause -> failures.add(new Failure(extender.getHeight() + 1, cause)));
    }
    if (isDiskUntrusted()) {
      CertifiedTipImport.importBlocks(store, archive);
    }
    syncStore();
    return failures;
  }

  /**
   * Moves the store's horizon to that of a pruned archive, if the store lacks the block there and
   * may have it.
   *
   * @param machine checks the state
   */
  public Optional<Failure> importHorizon(PrunedStart start, StateMachine machine) {
    SnapshotManifest base = start.horizon().base();
    long height = base.getHeight();
    boolean isAboveLog = height > store.getCommittedHeight();
    if (isAboveLog
        ? !isDiskUntrusted()
        : store.listGaps().stream().noneMatch(gap -> gap.containsHeight(height))) {
      return Optional.empty();
    }
    try {
      EpochChain epochs = start.verifyHorizon(storeEpochs.getEpoch(0));
      Checks.checkArgument(
          !clusterEpochs.isDiscarded(start.horizon().expiry().certificate())
              && store.getBoundaries().stream()
                  .limit(start.boundaries().size())
                  .allMatch(own -> epochs.hasBoundary(own.checkpoint())),
          "it is that of another log");
      Epoch epoch = epochs.getEpochAfter(height);
      List<Bytes> chunks = start.stateReader().get();
      Checks.checkArgument(!chunks.isEmpty(), "its state is damaged or missing");
      CertifiedSnapshot snapshot =
          new StateHeader(base.summary(), chunks.getFirst())
              .createSnapshot(
                  base,
                  epochs.getBoundaries(epoch.getNumber()).stream()
                      .skip(store.getBoundaries().size())
                      .toList(),
                  chunks);
      new ExecutionState(epoch.getGenesis(), machine)
          .restoreChunks(chunks, epoch.getConfiguration());
      if (isAboveLog) {
        store.appendSnapshot(snapshot);
      }
      return store.getRetention().tryInstallHorizon(start.horizon(), start.boundaries(), snapshot)
          ? Optional.empty()
          : Optional.of(
              new Failure(
                  height,
                  "the data directory cannot take the archive's horizon until its replica has merged its spans"));
    } catch (InvalidProofException
        | DecodeException
        | IllegalArgumentException
        | HistoryUnavailableException e) {
      return Optional.of(
          new Failure(height, "the archive's horizon is invalid: " + e.getMessage()));
    }
  }

  public long getImportedBlockCount() {
    return importedBlockCount;
  }

  /**
   * Only an untrusted disk's log grows. A trusted one must replay new blocks itself, since they may
   * show that it has been superseded.
   */
  private List<Span> listRanges(long maxHeight) {
    List<Span> ranges = new ArrayList<>(Backfill.listMissingRanges(store));
    long height = store.getCommittedHeight();
    long endHeight =
        isDiskUntrusted()
            ? maxHeight
            : Math.min(maxHeight, height + store.getSalvage().getTipLag());
    if (height < endHeight) {
      ranges.add(new Span(height, endHeight));
    }
    return ranges;
  }

  private boolean isDiskUntrusted() {
    return store.getRecoveredState().marker().equals(RecoveryMarker.BOTH);
  }

  private void onBlockAppended() {
    if (++importedBlockCount % BLOCKS_PER_SYNC == 0) {
      syncStore();
    }
  }

  private void syncStore() {
    store.sync();
    onSynced.accept(importedBlockCount);
  }
}
