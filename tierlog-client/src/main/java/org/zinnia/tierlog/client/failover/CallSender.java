package org.zinnia.tierlog.client.failover;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.failover.SubmitFailover.QueuedBundle;
import org.zinnia.tierlog.protocol.SubmitCredit;

/**
 * Sends bundles on one Submit call within its credit, and notices when its replica is silent. Each
 * stream is sent in order, also after a refusal.
 */
final class CallSender {
  /** Silence is counted in pings, so that a pause of the client itself adds at most one. */
  private static final int MAX_UNANSWERED_PINGS = 3;

  /** Several blocks, so that the age of the last ping does not count as lag. */
  private static final int MAX_LAG_MS = 500;

  /** In an overload, a correct replica may be a whole window of batches behind another. */
  private static final int MAX_OVERLOADED_LAG_MS = 900;

  /** Both limits grow with the timeout above this one, since blocks are then further apart. */
  private static final int BASE_TIMEOUT_MS = 2000;

  /** A replica that has accepted this much unanswered cost is not withholding credit. */
  private static final long SATURATED_COST = 32 << 20;

  private static final class StreamQueue {
    final NavigableMap<Long, QueuedBundle> unsent = new TreeMap<>();
    long unansweredCost;
    long pausedUntilMs = Long.MIN_VALUE;
  }

  private record SentBundle(QueuedBundle bundle, long cost, long sentMs) {}

  private final SubmitTransport transport;
  private final SubmitTransport.Call call;
  private final long openedMs;
  private final Map<Integer, StreamQueue> streams = new HashMap<>();

  /** By request id, in the order of sending. */
  private final SequencedMap<Long, SentBundle> unanswered = new LinkedHashMap<>();

  private long sentCost;
  private long unansweredCost;
  private long creditLimit;
  private boolean hasResponded;
  private int unansweredPingCount;
  private SubmitTransport.@Nullable Health lastHealth;

  CallSender(SubmitTransport transport, int replica) {
    this.transport = transport;
    this.call = transport.openCall(replica);
    this.openedMs = transport.getNowMs();
  }

  SubmitTransport.Call getCall() {
    return call;
  }

  int getReplica() {
    return call.getReplica();
  }

  long getAgeMs() {
    return transport.getNowMs() - openedMs;
  }

  /** Returns whether the replica's own status shows it to be slower than {@code candidate}. */
  boolean isSlowerThan(SubmitTransport.Health candidate, long timeoutMs) {
    long maxLagMs =
        (candidate.logState() == SubmitTransport.LogState.OVERLOADED
                ? MAX_OVERLOADED_LAG_MS
                : MAX_LAG_MS)
            * Math.max(BASE_TIMEOUT_MS, timeoutMs)
            / BASE_TIMEOUT_MS;
    return lastHealth != null
        && ((lastHealth.isRecentlyDeposed() && !candidate.isRecentlyDeposed())
            || (candidate.logState() != SubmitTransport.LogState.STALLED
                && candidate.blockTimeMs() - maxLagMs > lastHealth.blockTimeMs()));
  }

  /** Returns whether so much is in flight that the wait of unsent bundles is no sign of a fault. */
  boolean isSaturated() {
    return unansweredCost >= SATURATED_COST;
  }

  /** Returns when the oldest unanswered bundle was sent. There must be one. */
  long getOldestSentMs() {
    return unanswered.firstEntry().getValue().sentMs();
  }

  boolean isRecentlyDeposed() {
    return lastHealth != null && lastHealth.isRecentlyDeposed();
  }

  boolean hasResponded() {
    return hasResponded;
  }

  boolean isSilent() {
    return unansweredPingCount > MAX_UNANSWERED_PINGS;
  }

  void pingReplica() {
    unansweredPingCount++;
    transport.pingReplica(
        getReplica(),
        health -> {
          unansweredPingCount = 0;
          lastHealth = health;
        });
  }

  void onResponse(long limit) {
    hasResponded = true;
    unansweredPingCount = 0;
    creditLimit = Math.max(creditLimit, limit);
  }

  void addBundle(long requestId, QueuedBundle bundle) {
    getStream(bundle).unsent.put(requestId, bundle);
  }

  /** Drops a resolved bundle. Returns the time since this call sent it, or empty if it has not. */
  OptionalLong removeBundle(long requestId, QueuedBundle bundle) {
    StreamQueue stream = getStream(bundle);
    SentBundle sent = releaseBundle(requestId);
    stream.unsent.remove(requestId);
    if (stream.unsent.isEmpty() && stream.unansweredCost == 0) {
      streams.remove(bundle.getStream());
    }
    return sent == null
        ? OptionalLong.empty()
        : OptionalLong.of(transport.getNowMs() - sent.sentMs());
  }

  /** Pauses the stream of a bundle that has been sent. It then continues with this bundle. */
  void onRefused(long requestId, long delayMs) {
    SentBundle sent = releaseBundle(requestId);
    if (sent != null) {
      StreamQueue stream = getStream(sent.bundle());
      stream.unsent.put(requestId, sent.bundle());
      stream.pausedUntilMs = Math.max(stream.pausedUntilMs, transport.getNowMs() + delayMs);
    }
  }

  void sendBundles() {
    while (call.isReady()) {
      StreamQueue stream = selectStream();
      if (stream == null || !hasCredit(stream)) {
        return;
      }
      Map.Entry<Long, QueuedBundle> next = stream.unsent.pollFirstEntry();
      long cost = SubmitCredit.computeCost(next.getValue().getByteCount());
      unanswered.put(next.getKey(), new SentBundle(next.getValue(), cost, transport.getNowMs()));
      stream.unansweredCost += cost;
      unansweredCost += cost;
      sentCost += cost;
      call.sendBundle(next.getKey());
    }
  }

  /** Takes the stream with the least unanswered, so that a slow lane does not use up the credit. */
  private @Nullable StreamQueue selectStream() {
    long nowMs = transport.getNowMs();
    return streams.values().stream()
        .filter(stream -> !stream.unsent.isEmpty() && stream.pausedUntilMs <= nowMs)
        .min(
            Comparator.<StreamQueue>comparingLong(stream -> stream.unansweredCost)
                .thenComparingLong(stream -> stream.unsent.firstKey()))
        .orElse(null);
  }

  private boolean hasCredit(StreamQueue stream) {
    long overdraft = stream.unansweredCost == 0 ? SubmitCredit.MAX_OVERDRAFT : 0;
    return sentCost - overdraft < creditLimit
        || unansweredCost - overdraft < SubmitCredit.MIN_WINDOW;
  }

  private @Nullable SentBundle releaseBundle(long requestId) {
    SentBundle sent = unanswered.remove(requestId);
    if (sent != null) {
      getStream(sent.bundle()).unansweredCost -= sent.cost();
      unansweredCost -= sent.cost();
    }
    return sent;
  }

  private StreamQueue getStream(QueuedBundle bundle) {
    return streams.computeIfAbsent(bundle.getStream(), _ -> new StreamQueue());
  }
}
