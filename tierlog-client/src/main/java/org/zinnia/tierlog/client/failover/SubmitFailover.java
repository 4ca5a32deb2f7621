package org.zinnia.tierlog.client.failover;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps sending bundles until each has a result. It sends through one entry replica at a time. If
 * that fails, or its {@link EntryMonitor} suspects it, the client probes other replicas and
 * <em>moves</em>: it sends its window again through the first suitable one. One thread owns it.
 */
public final class SubmitFailover<B extends SubmitFailover.QueuedBundle> {
  private static final int TICKS_PER_TIMEOUT = 20;
  private static final int MIN_TICK_MS = 100;

  /** Keeps a replica that refuses with no delay from causing a busy loop. */
  private static final int MIN_RETRY_DELAY_MS = 5;

  private static final int RETURN_PROBE_INTERVAL_MS = 500;

  /** A replica that has just come back is cold and backfills, so it must pass this many probes. */
  private static final int RETURN_PROBE_COUNT = 6;

  /** The same for a client with several bundles in flight. */
  private static final int BUSY_RETURN_PROBE_COUNT = 30;

  private final SubmitTransport transport;
  private final ReplicaRanking ranking;
  private final long timeoutMs;
  private final SendQueue<B> queue;
  private final EntryMonitor monitor;
  private int preferredReplica;
  private SubmitTransport.@Nullable Call call;
  private SendCursor cursor;
  private ProbeRounds rounds;
  private long nextRoundMs = Long.MIN_VALUE;

  private long nextReturnProbeMs = Long.MIN_VALUE;
  private int healthyReturnProbeCount;
  private long callFailedMs = Long.MAX_VALUE;

  /** Whether no replica was available before this call, so the preferred one is no colder. */
  private boolean followsOutage;

  private boolean isTicking;

  /** What the failover needs to know of a bundle. */
  public interface QueuedBundle {
    int getStream();

    int getByteCount();
  }

  /** A bundle is late after {@code timeoutMs}. */
  public SubmitFailover(
      SubmitTransport transport, ReplicaRanking ranking, int preferredReplica, long timeoutMs) {
    this.transport = transport;
    this.ranking = ranking;
    this.preferredReplica = preferredReplica;
    this.timeoutMs = timeoutMs;
    this.queue = new SendQueue<>(Math.ceilDiv(timeoutMs, 2));
    this.monitor = new EntryMonitor(queue, timeoutMs);
    this.cursor = new SendCursor(queue);
    this.rounds = new ProbeRounds(ranking);
  }

  /** Returns the entry replica, or the preferred one if there is no call. */
  public int getReplica() {
    return call == null ? preferredReplica : call.getReplica();
  }

  /** Moves to {@code replica} now unless that is avoided, and returns to it after failures. */
  public void setPreferredReplica(int replica) {
    preferredReplica = replica;
    moveToPreferred();
  }

  public void submitBundle(B bundle) {
    queue.addBundle(bundle, transport.getNowMs());
    if (!isTicking) {
      if (call == null) {
        moveToPreferred();
      }
      searchIfDue();
      scheduleTick();
    }
    probePreferred();
    sendBundles();
  }

  /** Returns null if the bundle has had its result. */
  public @Nullable B findBundle(long requestId) {
    return queue.findBundle(requestId);
  }

  public List<B> listBundles() {
    return queue.listBundles();
  }

  /** Sends as much as flow control allows. The driver calls it when a call becomes ready. */
  public void sendBundles() {
    while (call != null && call.isReady()) {
      Long requestId = cursor.pollUnsent(transport.getNowMs());
      if (requestId == null) {
        return;
      }
      call.sendBundle(requestId);
    }
  }

  /** Drops a bundle whose instructions all have a verified result, from any call. */
  public void onResolved(long requestId) {
    if (queue.findBundle(requestId) != null) {
      monitor.onResult(transport.getNowMs());
      queue.removeBundle(requestId, transport.getNowMs());
      sendBundles();
    }
  }

  public void onRefused(SubmitTransport.Call source, long requestId, long retryAfterMs) {
    if (source.equals(call)) {
      long delayMs = Math.max(MIN_RETRY_DELAY_MS, Math.min(retryAfterMs, timeoutMs));
      cursor.recordRefusal(requestId, transport.getNowMs() + delayMs);
      transport.scheduleTask(delayMs, this::sendBundles);
    }
  }

  /** Takes the end of a call whose failure the driver has recorded in the ranking. */
  public void onCallFailed(SubmitTransport.Call source) {
    if (source.equals(call)) {
      call = null;
      callFailedMs = transport.getNowMs();
      searchIfDue();
    }
  }

  /**
   * Ends the call if no bundle waits, and returns whether none does. The next one opens another.
   */
  public boolean closeIfIdle() {
    if (!isTicking && call != null) {
      call.stopSending();
      call = null;
      callFailedMs = Long.MAX_VALUE;
    }
    return !isTicking;
  }

  private void scheduleTick() {
    isTicking = true;
    transport.scheduleTask(Math.max(MIN_TICK_MS, timeoutMs / TICKS_PER_TIMEOUT), this::onTick);
  }

  private void onTick() {
    isTicking = false;
    if (queue.getWindowSize() > 0) {
      pingEntryReplica();
      searchIfDue();
      scheduleTick();
    }
  }

  private void pingEntryReplica() {
    SubmitTransport.Call pinged = call;
    if (pinged != null) {
      monitor.onPingSent();
      transport.pingReplica(
          pinged.getReplica(),
          health -> {
            if (pinged.equals(call)) {
              monitor.onPingAnswered(health);
            }
          });
    }
  }

  private void searchIfDue() {
    long nowMs = transport.getNowMs();
    boolean isUnreachable = queue.getWindowSize() > 0 && (call == null || monitor.isSilent());
    if ((call != null && monitor.isInGracePeriod(nowMs))
        || (!isUnreachable && !monitor.isSlow(nowMs))) {
      rounds = new ProbeRounds(ranking);
    } else if (nowMs >= nextRoundMs) {
      ProbeRounds current = rounds;
      if (isUnreachable) {
        current.widenRounds();
      }
      for (int replica : current.startRound(this::isEntryReplica, nowMs)) {
        transport.probeReplica(
            replica,
            health -> {
              if (current.equals(rounds)) {
                onCandidateProbed(replica, health);
              }
            });
      }
      nextRoundMs = nowMs + current.getIntervalMs();
    }
  }

  private void onCandidateProbed(int replica, SubmitTransport.Health health) {
    if (call == null || monitor.isMoveUseful(health, transport.getNowMs())) {
      if (call != null) {
        transport.reportStall(call.getReplica());
        monitor.onCallLeft();
      }
      moveTo(replica);
    }
  }

  private void probePreferred() {
    long nowMs = transport.getNowMs();
    if (nowMs >= nextReturnProbeMs && canMoveToPreferred()) {
      nextReturnProbeMs = nowMs + RETURN_PROBE_INTERVAL_MS;
      transport.probeReplica(preferredReplica, this::onPreferredProbed);
    }
  }

  private void onPreferredProbed(SubmitTransport.Health health) {
    int requiredCount = queue.getWindowSize() > 1 ? BUSY_RETURN_PROBE_COUNT : RETURN_PROBE_COUNT;
    if (call == null
        || followsOutage
        || (health.logState() == SubmitTransport.LogState.NORMAL
            && !health.isRecentlyDeposed()
            && ++healthyReturnProbeCount >= requiredCount)) {
      moveToPreferred();
    }
  }

  private boolean canMoveToPreferred() {
    return !isEntryReplica(preferredReplica)
        && !ranking.isAvoided(preferredReplica, transport.getNowMs());
  }

  private void moveToPreferred() {
    if (canMoveToPreferred()) {
      moveTo(preferredReplica);
    }
  }

  private void moveTo(int replica) {
    if (call != null) {
      call.stopSending();
    }
    followsOutage = call == null && callFailedMs <= transport.getNowMs() - timeoutMs;
    call = transport.openCall(replica);
    cursor = cursor.rewind();
    queue.setGrowthUnlimited(replica == preferredReplica);
    rounds = new ProbeRounds(ranking);
    healthyReturnProbeCount = 0;
    monitor.onCallOpened(transport.getNowMs());
    sendBundles();
  }

  private boolean isEntryReplica(int replica) {
    return call != null && call.getReplica() == replica;
  }
}
