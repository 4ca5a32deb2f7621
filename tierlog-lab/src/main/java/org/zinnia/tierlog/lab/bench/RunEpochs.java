package org.zinnia.tierlog.lab.bench;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.lab.history.HistoryEvent.EpochStart;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** Derives a run's epoch lines from the boundary certificates that its clients have verified. */
final class RunEpochs {
  /** How long after its block a client may first learn of a boundary. */
  private static final long MAX_NOTICE_DELAY_US = 2_000_000;

  private final Map<Long, Long> noticedUsByEpoch = new ConcurrentHashMap<>();

  /** Records that the run's clients know of {@code epoch}. Thread-safe. */
  void recordEpoch(long epoch, long nowUs) {
    noticedUsByEpoch.putIfAbsent(epoch, nowUs);
  }

  /**
   * The block's time is from its leader's clock, so it counts only if the run's own bears it out.
   */
  long computeStartUs(long epoch, long blockTimeUs) {
    long noticedUs = noticedUsByEpoch.getOrDefault(epoch, blockTimeUs);
    return Math.max(0, Math.clamp(blockTimeUs, noticedUs - MAX_NOTICE_DELAY_US, noticedUs));
  }

  /** Lists the epoch in force at {@code runStart} and the later ones, except for epoch 0. */
  List<EpochStart> listEpochs(ReceiptVerifier verifier, Instant runStart) {
    List<EpochStart> epochs = new ArrayList<>();
    for (Checkpoint boundary : verifier.listBoundaries().reversed()) {
      long number = boundary.epoch() + 1;
      long startUs =
          computeStartUs(number, (boundary.timestampMs() - runStart.toEpochMilli()) * 1000);
      epochs.add(
          new EpochStart(
              number,
              startUs,
              verifier.getEpoch(number).getCommittees().stream()
                  .map(ValidatorSet::getMembers)
                  .toList()));
      if (startUs == 0) {
        break;
      }
    }
    return epochs.reversed();
  }
}
