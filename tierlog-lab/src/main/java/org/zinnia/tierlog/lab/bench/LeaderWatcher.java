package org.zinnia.tierlog.lab.bench;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.client.TierlogClient;

/** Samples the leaders of both tiers during a run, from the status of a few replicas in turn. */
final class LeaderWatcher implements AutoCloseable {
  private static final int INTERVAL_MS = 100;
  private static final int TIMEOUT_MS = 1000;
  private static final int WATCHED_REPLICA_COUNT = 8;

  private final TierlogClient client;
  private final int memberCount;
  private final RunClock clock;
  private final LeaderHistory history = new LeaderHistory();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private int sampleCount;

  LeaderWatcher(TierlogClient client, int memberCount, RunClock clock) {
    this.client = client;
    this.memberCount = memberCount;
    this.clock = clock;
  }

  /** Runs {@code sampler} at each interval. */
  void addSampler(Runnable sampler) {
    var _ = timer.scheduleAtFixedRate(sampler, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void startSampling() {
    addSampler(this::requestSample);
  }

  List<BenchResult.Deposition> listDepositions() {
    return history.listDepositions();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** Selectors prefer low member ids, so it asks the highest. */
  private void requestSample() {
    int replica = memberCount - 1 - sampleCount++ % Math.min(WATCHED_REPLICA_COUNT, memberCount);
    var _ =
        client
            .fetchReplicaStatus(replica, TIMEOUT_MS)
            .thenAccept(status -> history.addSample(replica, status, clock.getNowUs()));
  }
}
