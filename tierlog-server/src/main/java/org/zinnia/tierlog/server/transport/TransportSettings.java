package org.zinnia.tierlog.server.transport;

import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * The transport's timeouts and memory bounds.
 *
 * @param tickMs the period at which connections count their timeouts
 * @param networkTimeoutMs how long the peer's kernel may leave a segment unacknowledged, or its
 *     receive window closed. Only the latter depends on the peer's CPU, so it is short.
 * @param handshakeTimeoutMs how long the peer's process may take over TLS and its hello. It covers
 *     a cold JVM on an overloaded machine.
 * @param ackDelayMs how long received data may go unanswered before an empty frame is sent
 * @param silenceTimeoutMs how long sent data may go unanswered before the connection is closed
 * @param queueTimeoutMs how long a message waits for a connection
 * @param maxInboundBytes the bound on the partly received and queued frames of all peers
 * @param preconnectIntervalMs the time between two dials that no message needs yet, or 0 for none
 */
public record TransportSettings(
    int tickMs,
    int networkTimeoutMs,
    int handshakeTimeoutMs,
    int ackDelayMs,
    int silenceTimeoutMs,
    int queueTimeoutMs,
    QueueBounds controlBounds,
    QueueBounds bulkBounds,
    long maxInboundBytes,
    int preconnectIntervalMs) {
  private static final long MIB = 1 << 20;
  private static final int TICK_MS = 500;
  private static final int HANDSHAKE_TIMEOUT_MS = 30_000;
  private static final int ACK_DELAY_MS = 2000;

  /** With the accepted ones, ten handshakes a second: a tenth of a core in a cold JVM. */
  private static final int PRECONNECT_INTERVAL_MS = 200;

  /** Has room for an answer to a pull, which is about 10 MiB, besides relayed batches. */
  private static final long BULK_PEER_BYTES = 16 * MIB;

  /**
   * Bounds on the unsent messages of one traffic class.
   *
   * @param totalBytes the bound for all peers together, in which a multicast counts once
   */
  public record QueueBounds(long peerBytes, long totalBytes) {}

  /** Derives the settings from the cluster's parameters and the heap size. */
  public static TransportSettings derive(
      Parameters parameters, int memberCount, long maxHeapBytes) {
    int roundTripMs = parameters.roundTripMs();
    // A slower pace means that replicas share cores, and cannot afford a full mesh.
    boolean hasOwnCore =
        parameters.laneIntervalMs()
            <= Parameters.derive(roundTripMs, 1, 1).scaleForMembers(memberCount).laneIntervalMs();
    int networkTimeoutMs = Math.max(3000, 4 * roundTripMs);
    return new TransportSettings(
        TICK_MS,
        networkTimeoutMs,
        Math.max(HANDSHAKE_TIMEOUT_MS, 2 * networkTimeoutMs),
        ACK_DELAY_MS,
        ACK_DELAY_MS + Math.max(3000, 8 * roundTripMs),
        networkTimeoutMs,
        new QueueBounds(MIB, Math.clamp(maxHeapBytes / 32, 8 * MIB, 64 * MIB)),
        new QueueBounds(BULK_PEER_BYTES, Math.clamp(maxHeapBytes / 4, BULK_PEER_BYTES, 512 * MIB)),
        Math.clamp(maxHeapBytes / 4, 16 * MIB, 256 * MIB),
        hasOwnCore ? PRECONNECT_INTERVAL_MS : 0);
  }

  QueueBounds getBounds(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.CONTROL ? controlBounds : bulkBounds;
  }
}
