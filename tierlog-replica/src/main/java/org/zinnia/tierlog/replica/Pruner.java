package org.zinnia.tierlog.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Decides when a replica stores a base snapshot, and when it deletes the history below one. A
 * snapshot must have outlived the retention period both by the log's certified time and by the time
 * for which this replica has run, which no wall clock and no leader affects. One thread calls it,
 * off the protocol thread.
 */
public final class Pruner {
  /**
   * A replica retains up to this fraction of a retention period too much, and this many snapshots
   * besides its base.
   */
  private static final int BASES_PER_RETENTION = 8;

  /** Counts no more of a longer pause between two steps, in case the monotonic clock has jumped. */
  private static final long MAX_STEP_MS = 10_000;

  private static final long MAX_MAINTENANCE_INTERVAL_MS = 60_000;

  private final LogStore log;
  private final RetentionStore store;
  private final EpochChain epochs;
  private final StateTransfer states;
  private long lastStepMs;
  private long runTimeMs;
  private long savedRunTimeMs;

  /** The horizon below which files have been deleted. */
  private long deletedHeight;

  public Pruner(
      LogStore log,
      RetentionStore store,
      EpochChain epochs,
      StateTransfer states,
      long monotonicMs) {
    this.log = log;
    this.store = store;
    this.epochs = epochs;
    this.states = states;
    this.lastStepMs = monotonicMs;
    this.runTimeMs = store.readRunTimeMs();
    this.savedRunTimeMs = runTimeMs;
  }

  /** Does whatever is due. The caller repeats it at least once a second. */
  public void runStep(long monotonicMs) {
    long elapsedMs = Math.clamp(monotonicMs - lastStepMs, 0, MAX_STEP_MS);
    lastStepMs = monotonicMs;
    Long retentionS = epochs.getLatestEpoch().getParameters().retentionS();
    if (retentionS == null) {
      deletePrunedFiles();
      store.deleteBases();
      return;
    }
    runTimeMs += elapsedMs;
    states.readCertifiedState(state -> maintainBases(state, retentionS));
  }

  private void maintainBases(@Nullable CertifiedState state, Long retentionS) {
    long retentionMs = retentionS * 1000;
    long intervalMs = retentionMs / BASES_PER_RETENTION;
    if (state != null) {
      renewDiscardedExpiry(state.certificate());
    }
    if (runTimeMs - savedRunTimeMs < Math.min(intervalMs / 2, MAX_MAINTENANCE_INTERVAL_MS)) {
      return;
    }
    store.writeRunTimeMs(runTimeMs);
    savedRunTimeMs = runTimeMs;
    // Files outlast their horizon by one interval, in which another process can finish a read.
    deletePrunedFiles();
    // A replica that replays an earlier epoch must not apply that epoch's period.
    if (state == null || !hasRetention(state.certificate().checkpoint().epoch(), retentionS)) {
      return;
    }
    try {
      advanceHorizon(state.certificate(), retentionMs);
      if (store.listBases().stream()
          .allMatch(base -> computeAgeMs(base, state.certificate()) >= intervalMs)) {
        addBase(state);
      }
    } catch (HistoryUnavailableException _) {
      // The archive is down, or a block is being restored. A later step tries again.
    }
  }

  /** A recovery plan may give up the block that has proven the horizon. Nobody accepts that. */
  private void renewDiscardedExpiry(OrderCertificate latest) {
    Horizon horizon = store.findHorizon();
    if (horizon == null || epochs.isOfSameLog(horizon.expiry())) {
      return;
    }
    Horizon renewed = new Horizon(horizon.base(), latest);
    try {
      renewed.verify(epochs);
    } catch (InvalidProofException _) {
      // The log has yet to resume, or to outlive the base again.
      return;
    }
    store.replaceExpiry(renewed, epochs.getBoundaries(latest.checkpoint().epoch()));
  }

  private boolean hasRetention(long epoch, Long retentionS) {
    return epoch <= epochs.getLatestEpoch().getNumber()
        && retentionS.equals(epochs.getEpoch(epoch).getParameters().retentionS());
  }

  private void deletePrunedFiles() {
    long height = log.getHorizonHeight();
    if (height > deletedHeight) {
      store.deletePrunedFiles();
      deletedHeight = height;
    }
  }

  private void advanceHorizon(OrderCertificate latest, long retentionMs) {
    for (RetentionStore.Base base : store.listBases().reversed()) {
      Horizon horizon = new Horizon(base.manifest(), latest);
      // A base outlives an epoch without a period if the replica was stopped during it.
      if (computeAgeMs(base, latest) >= retentionMs
          && horizon.toProof().hasContinuousRetention(epochs)
          && store.tryAdvanceHorizon(horizon, epochs.getBoundaries(latest.checkpoint().epoch()))) {
        return;
      }
    }
  }

  private void addBase(CertifiedState state) {
    long height = state.summary().block().height();
    if (height <= log.getSpans().getLast().baseHeight()) {
      return;
    }
    List<Bytes> chunks = state.serializer().get();
    SnapshotManifest manifest =
        new SnapshotManifest(
            state.certificate(),
            state.summary(),
            log.readBlock(height).proposal(),
            log.readAccumulator(height),
            ChunkList.streamByteCounts(chunks)
                    .mapToLong(byteCount -> (long) Integer.BYTES + byteCount)
                    .sum()
                + Integer.BYTES);
    store.tryAddBase(
        new RetentionStore.Base(manifest, runTimeMs),
        new StateHeader(state.summary(), chunks.getFirst())
            .createSnapshot(manifest, List.of(), chunks));
  }

  private long computeAgeMs(RetentionStore.Base base, OrderCertificate latest) {
    return Math.min(
        runTimeMs - base.runTimeMs(),
        latest.checkpoint().timestampMs()
            - base.manifest().certificate().checkpoint().timestampMs());
  }
}
