package org.zinnia.tierlog.lab.simulation.cluster;

import org.zinnia.tierlog.core.message.PeerMessage;

/**
 * The CPU of a machine, as a limit on the bytes that it sends and receives together. Its busy
 * connections share it equally. See journal/dissemination.md for the calibration.
 */
public final class Processor {
  /** What a message costs besides its bytes: system calls, packets and wake-ups. */
  private static final int MESSAGE_COST_BYTES = 8192;

  /** A client's byte passes through gRPC, and costs this many bytes between replicas. */
  private static final int CLIENT_BYTE_COST = 2;

  private final Scheduler scheduler;
  private final SharedLink link;
  private final double bytesPerMs;
  private long costBytes;
  private long sentBytes;
  private long receivedBatchBytes;
  private long pulledBytes;
  private long lastSampleMs;
  private long lastSampleCostBytes;

  /**
   * Totals since the machine was created.
   *
   * @param busyMs the CPU time that all accepted work needs
   * @param receivedBatchBytes of all batch bodies, including duplicates and pulled ones
   */
  public record Usage(long busyMs, long sentBytes, long receivedBatchBytes, long pulledBytes) {
    public Usage subtract(Usage earlier) {
      return new Usage(
          busyMs - earlier.busyMs,
          sentBytes - earlier.sentBytes,
          receivedBatchBytes - earlier.receivedBatchBytes,
          pulledBytes - earlier.pulledBytes);
    }
  }

  Processor(Scheduler scheduler, double megabytesPerS) {
    this.scheduler = scheduler;
    this.link = new SharedLink(scheduler, megabytesPerS * Byte.SIZE);
    this.bytesPerMs = megabytesPerS * 1000;
  }

  public Usage getUsage() {
    return new Usage((long) (costBytes / bytesPerMs), sentBytes, receivedBatchBytes, pulledBytes);
  }

  /** Returns the load since the last call. */
  int measureLoadPercent() {
    double busyMs = (costBytes - lastSampleCostBytes) / bytesPerMs;
    long elapsedMs = Math.max(1, scheduler.getNowMs() - lastSampleMs);
    lastSampleMs = scheduler.getNowMs();
    lastSampleCostBytes = costBytes;
    return (int) Math.min(100, 100 * busyMs / elapsedMs);
  }

  void setPaused(boolean isPaused) {
    link.setPaused(isPaused);
  }

  void sendMessage(int connection, int byteCount, Runnable onSent) {
    process(
        connection,
        byteCount,
        () -> {
          sentBytes += byteCount;
          onSent.run();
        });
  }

  void receiveMessage(int connection, int byteCount, PeerMessage message, Runnable onReceived) {
    if (message instanceof PeerMessage.BatchDelivery batch) {
      receivedBatchBytes += batch.body().getLength();
      pulledBytes += batch.pulled() ? batch.body().getLength() : 0;
    }
    process(connection, byteCount, onReceived);
  }

  void receiveBundle(int connection, int byteCount, Runnable onReceived) {
    process(connection, CLIENT_BYTE_COST * byteCount, onReceived);
  }

  private void process(int connection, int byteCount, Runnable onCompleted) {
    link.transmit(
        connection,
        byteCount + MESSAGE_COST_BYTES,
        () -> {
          costBytes += byteCount + MESSAGE_COST_BYTES;
          onCompleted.run();
        });
  }
}
