package org.zinnia.tierlog.dissemination.relay;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * Measures the <em>queue delay</em> of a relay's pushes. A probe precedes a batch on one receiver's
 * connection, and its echo is late by the time that it waited for earlier batches. That shows a
 * lack of bandwidth or CPU at either end, including the queues in kernels and routers.
 */
final class UploadMonitor {
  /** While echoes are late, this many receivers are probed with each batch instead of one. */
  private static final int MAX_PROBE_COUNT = 4;

  /** The bytes that are pushed for each probe at least, so that a quiet relay sends hardly any. */
  private static final int PROBE_INTERVAL_BYTES = 128 << 10;

  /** A probe without an echo for this many timeouts has met an outage, and not a queue. */
  private static final int PROBE_TIMEOUT_FACTOR = 4;

  /** A delay below a round trip divided by this is jitter. */
  private static final int JITTER_DIVISOR = 8;

  private final StepClock clock;
  private final Outbox outbox;
  private final Timing timing;
  private final EngineId engine;
  private final Map<Integer, Path> paths = new HashMap<>();
  private long unprobedBytes;
  private boolean wasEchoLate;
  private long lastActivityMs;

  private static final class Path {
    final int receiver;
    int minRoundTripMs;
    long probedMs = Long.MIN_VALUE;
    int delayMs;
    long sampleExpiryMs = Long.MIN_VALUE;

    /** Until when the last probe's echo is awaited. */
    long echoDeadlineMs = Long.MIN_VALUE;

    Path(int receiver, int minRoundTripMs) {
      this.receiver = receiver;
      this.minRoundTripMs = minRoundTripMs;
    }
  }

  UploadMonitor(StepClock clock, Outbox outbox, Timing timing, EngineId engine) {
    this.clock = clock;
    this.outbox = outbox;
    this.timing = timing;
    this.engine = engine;
  }

  /** Probes the receivers in turn. Called before each is sent a batch of {@code byteCount}. */
  void beforePush(Collection<Integer> receivers, int byteCount) {
    cancelProbesAfterPause();
    unprobedBytes += (long) byteCount * receivers.size();
    if (unprobedBytes >= PROBE_INTERVAL_BYTES) {
      receivers.stream()
          .map(this::getPath)
          .filter(path -> path.echoDeadlineMs <= clock.getNowMs())
          .sorted(Comparator.comparingLong(path -> path.probedMs))
          .limit(wasEchoLate ? MAX_PROBE_COUNT : 1)
          .forEach(this::sendProbe);
    }
  }

  void onEcho(int sender, DisseminationMessage.RelayEcho echo) {
    cancelProbesAfterPause();
    long nowMs = clock.getNowMs();
    Path path = paths.get(sender);
    if (path == null || path.probedMs != echo.sentMs() || path.echoDeadlineMs <= nowMs) {
      return;
    }
    int roundTripMs = (int) (nowMs - path.probedMs);
    path.echoDeadlineMs = Long.MIN_VALUE;
    path.minRoundTripMs = Math.min(path.minRoundTripMs, roundTripMs);

    path.delayMs = roundTripMs - path.minRoundTripMs;
    path.sampleExpiryMs = nowMs + timing.requestTimeoutMs() + path.delayMs;
    wasEchoLate = isLate(path.delayMs);
  }

  /**
   * Returns the median delay of the receivers that have answered lately, so that a few slow or
   * lying ones do not count, or 0 if it is only jitter.
   */
  int computeQueueDelayMs() {
    int[] delaysMs =
        paths.values().stream()
            .filter(path -> clock.getNowMs() < path.sampleExpiryMs)
            .mapToInt(path -> path.delayMs)
            .sorted()
            .toArray();
    int medianMs = delaysMs.length == 0 ? 0 : delaysMs[(delaysMs.length - 1) / 2];
    return isLate(medianMs) ? medianMs : 0;
  }

  /**
   * After two timeouts without a push or an echo, a probe would measure that pause and not a queue.
   */
  private void cancelProbesAfterPause() {
    long pauseStartMs = lastActivityMs;
    lastActivityMs = clock.getNowMs();
    if (lastActivityMs - pauseStartMs > 2L * timing.laneTimeoutMs()) {
      paths.values().stream()
          .filter(path -> path.probedMs <= pauseStartMs)
          .forEach(path -> path.echoDeadlineMs = Long.MIN_VALUE);
    }
  }

  private Path getPath(int receiver) {
    return paths.computeIfAbsent(receiver, _ -> new Path(receiver, timing.roundTripMs()));
  }

  private boolean isLate(int delayMs) {
    return delayMs > timing.roundTripMs() / JITTER_DIVISOR;
  }

  private void sendProbe(Path path) {
    unprobedBytes = 0;
    path.probedMs = clock.getNowMs();
    path.echoDeadlineMs = path.probedMs + (long) PROBE_TIMEOUT_FACTOR * timing.laneTimeoutMs();
    outbox.send(path.receiver, new DisseminationMessage.RelayProbe(engine, path.probedMs));
  }
}
