package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.client.failover.SubmitTransport;
import org.zinnia.tierlog.protocol.SubmitCredit;

/** Replicas that answer a {@link SubmitFailover} as a test configures them, in virtual time. */
final class ScriptedSubmitTransport implements SubmitTransport {
  static final int ROUND_TRIP_MS = 50;
  static final int TIMEOUT_MS = 2000;

  final List<SentBundle> sentBundles = new ArrayList<>();
  final List<Integer> entryReplicas = new ArrayList<>();
  final Set<Integer> probedReplicas = new HashSet<>();
  final Set<Integer> silentReplicas = new HashSet<>();

  final Set<Integer> deposedReplicas = new HashSet<>();
  final SubmitFailover<TestBundle> failover;
  long ownLagMs;
  int failoverCount;

  /** By the index of a call: the cost that it may have unanswered. */
  IntToLongFunction creditWindow = _ -> 40 << 20;

  /** Whether the delay of a result is that of the upload, which a move cancels. */
  boolean isUploadSlow;

  SubmitTransport.LogState logState = SubmitTransport.LogState.NORMAL;

  /** By the index of a call: how long its results take. */
  IntUnaryOperator resultDelayMs = _ -> 500;

  private final ReplicaRanking ranking;
  private final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private long nowMs;

  record SentBundle(Call call, long requestId) {}

  record TestBundle(int stream, int byteCount) implements SubmitFailover.QueuedBundle {
    @Override
    public int getStream() {
      return stream;
    }

    @Override
    public int getByteCount() {
      return byteCount;
    }
  }

  ScriptedSubmitTransport(ReplicaRanking ranking) {
    this(ranking, TIMEOUT_MS);
  }

  ScriptedSubmitTransport(ReplicaRanking ranking, int timeoutMs) {
    this.ranking = ranking;
    this.failover = new SubmitFailover<>(this, ranking, 0, timeoutMs);
  }

  void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.firstKey() <= endMs) {
      nowMs = Math.max(nowMs, tasks.firstKey());
      tasks.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    nowMs = endMs;
  }

  void pauseClient(long durationMs) {
    nowMs += durationMs;
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public void scheduleTask(long delayMs, Runnable task) {
    tasks.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>()).add(task);
  }

  @Override
  public Call openCall(int replica) {
    int callIndex = entryReplicas.size();
    entryReplicas.add(replica);
    return new Call() {
      private boolean isCancelled;
      private long answeredCost;

      @Override
      public int getReplica() {
        return replica;
      }

      @Override
      public boolean isReady() {
        return true;
      }

      @Override
      public void sendBundle(long requestId) {
        sentBundles.add(new SentBundle(this, requestId));
        long cost = SubmitCredit.computeCost(failover.findBundle(requestId).byteCount());
        if (!isUploadSlow) {
          scheduleAnswer(replica, ROUND_TRIP_MS, this::grantCredit);
        }
        scheduleAnswer(
            replica,
            resultDelayMs.applyAsInt(callIndex),
            () -> {
              if (!isCancelled) {
                answeredCost += cost;
                grantCredit();
                failover.onResolved(requestId);
              }
            });
      }

      private void grantCredit() {
        failover.onResponse(this, answeredCost + creditWindow.applyAsLong(callIndex));
      }

      @Override
      public void stopSending() {
        isCancelled = isUploadSlow;
      }
    };
  }

  @Override
  public void pingReplica(int replica, Consumer<SubmitTransport.Health> onActive) {
    probeReplica(replica, onActive);
  }

  @Override
  public void probeReplica(int replica, Consumer<SubmitTransport.Health> onHealthy) {
    probedReplicas.add(replica);
    scheduleAnswer(
        replica,
        ROUND_TRIP_MS,
        () ->
            onHealthy.accept(
                new SubmitTransport.Health(
                    logState,
                    nowMs - (replica == 0 ? ownLagMs : 0),
                    deposedReplicas.contains(replica))));
  }

  @Override
  public void reportStall(int replica) {
    ranking.avoidStalled(replica, nowMs);
  }

  @Override
  public void reportFailover() {
    failoverCount++;
  }

  private void scheduleAnswer(int replica, long delayMs, Runnable answer) {
    scheduleTask(
        delayMs,
        () -> {
          if (!silentReplicas.contains(replica)) {
            answer.run();
          }
        });
  }
}
