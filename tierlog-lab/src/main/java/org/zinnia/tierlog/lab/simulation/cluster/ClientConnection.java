package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection from a client, which is beside its member's machine, to one replica process. */
final class ClientConnection {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Machine home;
  private final Machine server;
  private final @Nullable ReplicaProcess process;
  private final int delayMs;

  /** When the TCP and TLS handshakes end. */
  private final long openMs;

  ClientConnection(Cluster cluster, Machine home, Machine server) {
    this.scheduler = cluster.getScheduler();
    this.network = cluster.getNetwork();
    this.home = home;
    this.server = server;
    this.process = server.getProcess();
    this.delayMs = network.getDelayMs(home, server);
    this.openMs = scheduler.getNowMs() + 4L * delayMs;
    if (isOpen() && !network.isBlocked(home, server)) {
      server.getProcessor().performHandshake(getQueueNumber(0), () -> {});
    }
  }

  boolean isOpen() {
    return process != null && process.equals(server.getProcess());
  }

  Machine getServer() {
    return server;
  }

  /** Runs {@code handler} at the server, unless the request is lost. */
  void sendRequest(int byteCount, Consumer<ReplicaProcess> handler) {
    Runnable delivery =
        () -> {
          if (isOpen()) {
            handler.accept(Objects.requireNonNull(process));
          }
        };
    scheduler.scheduleAt(
        Math.max(openMs, scheduler.getNowMs()) + delayMs,
        () -> {
          if (isOpen() && !network.isBlocked(home, server)) {
            server.getProcessor().receiveRequest(getQueueNumber(byteCount), byteCount, delivery);
          }
        });
  }

  /** Runs {@code handler} at the client, unless the response is lost. */
  void sendResponse(Runnable handler) {
    if (!network.isBlocked(server, home)) {
      scheduler.scheduleAfter(delayMs, handler);
    }
  }

  /**
   * HTTP/2 interleaves a status request with bundles. Replicas' connections have numbers from 0.
   */
  private int getQueueNumber(int byteCount) {
    return -1 - 2 * home.getMember() - Integer.signum(byteCount);
  }
}
