package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.client.failover.SubmitTransport;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** Runs the SDK's {@link SubmitFailover} for one member, in virtual time. */
final class SimulatedSubmitter implements SubmitTransport {
  private final Cluster cluster;
  private final Machine home;
  private final ReplicaRanking ranking;
  private final SubmitFailover<LoadClient.SealedBundle> failover;
  private final Map<Integer, ClientConnection> connections = new HashMap<>();

  /** The greatest log size in the client's receipts. */
  private long floor;

  SimulatedSubmitter(Cluster cluster, Machine home) {
    this.cluster = cluster;
    this.home = home;
    this.ranking = new ReplicaRanking(home.getMember(), cluster.getEpochs());
    this.failover = new SubmitFailover<>(this, ranking, home.getMember(), getTimeoutMs());
  }

  SubmitFailover<LoadClient.SealedBundle> getFailover() {
    return failover;
  }

  int getMember() {
    return home.getMember();
  }

  long getTimeoutMs() {
    return cluster.getSpec().parameters().resendTimeoutMs();
  }

  void raiseFloor(long logSize) {
    floor = Math.max(floor, logSize);
  }

  void onCallFailed(Call call) {
    ranking.avoidUnavailable(call.getReplica(), getNowMs());
    failover.onCallFailed(call);
  }

  @Override
  public long getNowMs() {
    return cluster.getScheduler().getNowMs();
  }

  @Override
  public void scheduleTask(long delayMs, Runnable task) {
    cluster.getScheduler().scheduleAfter(delayMs, task);
  }

  @Override
  public Call openCall(int replica) {
    home.getProcessor().getUsage().addCount(Usage.Counter.SUBMIT_CALLS, 1);
    return new SimulatedSubmitCall(this, getConnection(replica));
  }

  @Override
  public void pingReplica(int replica, Consumer<SubmitTransport.Health> onActive) {
    fetchActiveStatus(replica, status -> onActive.accept(getHealth(status)));
  }

  @Override
  public void probeReplica(int replica, Consumer<SubmitTransport.Health> onHealthy) {
    long minLogSize = floor;
    fetchActiveStatus(
        replica,
        status -> {
          if (status.checkpoint().logSize() >= minLogSize) {
            onHealthy.accept(getHealth(status));
          }
        });
  }

  @Override
  public void reportStall(int replica) {
    ranking.avoidStalled(replica, getNowMs());
  }

  @Override
  public void reportFailover() {
    // The report counts opened calls, which include hedges.
  }

  private static SubmitTransport.Health getHealth(ReplicaStatus status) {
    return new SubmitTransport.Health(
        SubmitTransport.LogState.valueOf(status.logCondition().name()),
        status.checkpoint().timestampMs(),
        status.isRecentlyDeposed());
  }

  private void fetchActiveStatus(int replica, Consumer<ReplicaStatus> onActive) {
    ClientConnection connection = getConnection(replica);
    connection.sendRequest(
        0,
        process -> {
          ReplicaStatus status = process.getStatus();
          if (status.isActive()) {
            connection.sendResponse(() -> onActive.accept(status));
          }
        });
  }

  private ClientConnection getConnection(int replica) {
    return connections.compute(
        replica,
        (_, connection) ->
            connection != null && connection.isOpen()
                ? connection
                : new ClientConnection(cluster, home, cluster.getMachines().get(replica)));
  }
}
