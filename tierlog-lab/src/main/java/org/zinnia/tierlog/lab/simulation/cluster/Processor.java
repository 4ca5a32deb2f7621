package org.zinnia.tierlog.lab.simulation.cluster;

import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;

/**
 * The four cores of a machine, as a limit on the bytes that it sends and receives together. Its
 * busy connections share it equally. See journal/load-simulator.md for the calibration.
 */
public final class Processor {
  /** What a message costs besides its bytes: system calls, packets and wake-ups. */
  private static final int MESSAGE_COST_BYTES = 8192;

  /** A client's byte passes through gRPC, and costs this many bytes between replicas. */
  private static final int CLIENT_BYTE_COST = 2;

  private static final int CORE_COUNT = 4;
  private static final int ED25519_VERIFICATION_US = 50;
  private static final int HANDSHAKE_US = 3000;
  private static final int QUEUE_DELAY_PERIOD_MS = 500;

  /** How long a thread keeps a core while others wait for one. */
  private static final int TIME_SLICE_US = 4000;

  private static final int PROTOCOL_THREAD_QUEUE = Integer.MIN_VALUE;

  private final Scheduler scheduler;
  private final SharedLink link;
  private final double bytesPerUs;
  private final Usage usage = new Usage();

  private long sampledMs;
  private long sampledBusyUs;
  private int queueDelayUs;

  Processor(Scheduler scheduler, double megabytesPerS) {
    this.scheduler = scheduler;
    this.link = new SharedLink(scheduler, megabytesPerS * Byte.SIZE);
    this.bytesPerUs = megabytesPerS;
  }

  /** Returns the live totals since the machine was created. */
  public Usage getUsage() {
    return usage;
  }

  public double getMegabytesPerS() {
    return bytesPerUs;
  }

  /** Returns the mean wait for a core at the recent load, by Sakasegawa's formula for M/M/c. */
  int estimateQueueDelayUs() {
    long elapsedMs = scheduler.getNowMs() - sampledMs;
    if (elapsedMs >= QUEUE_DELAY_PERIOD_MS) {
      long busyUs = usage.getCount(Usage.Counter.BUSY_US) - sampledBusyUs;
      sampledMs += elapsedMs;
      sampledBusyUs += busyUs;
      double load = Math.min(0.99, busyUs / 1000.0 / elapsedMs);
      double waitProbability = StrictMath.pow(load, Math.sqrt(2.0 * (CORE_COUNT + 1)) - 1);
      queueDelayUs = (int) (TIME_SLICE_US * waitProbability / (CORE_COUNT * (1 - load)));
    }
    return queueDelayUs;
  }

  long getBacklogMs() {
    return link.getBacklogMs();
  }

  void setPaused(boolean isPaused) {
    link.setPaused(isPaused);
  }

  void sendMessage(int connection, int byteCount, Runnable onSent) {
    usage.addCount(Usage.Counter.SENT_BYTES, byteCount);
    usage.addCount(Usage.Counter.SENT_MESSAGES, 1);
    process(connection, byteCount + MESSAGE_COST_BYTES, onSent);
  }

  void receiveMessage(int connection, int byteCount, InboundMessage message, Runnable onReceived) {
    if (message.getMessage() instanceof DisseminationMessage.BatchDelivery batch) {
      usage.addCount(Usage.Counter.RECEIVED_BYTES, batch.body().getLength());
      usage.addCount(Usage.Counter.PULLED_BYTES, batch.pulled() ? batch.body().getLength() : 0);
    } else if (!message.getBundles().isEmpty()) {
      usage.addCount(Usage.Counter.FORWARDED_BYTES, byteCount);
    }
    int signatureBytes = convertToBytes(message.getBundles().size() * ED25519_VERIFICATION_US);
    process(connection, byteCount + MESSAGE_COST_BYTES + signatureBytes, onReceived);
  }

  void receiveRequest(int connection, int byteCount, Runnable onReceived) {
    usage.addCount(Usage.Counter.SUBMITTED_BYTES, byteCount);
    process(connection, CLIENT_BYTE_COST * byteCount + MESSAGE_COST_BYTES, onReceived);
  }

  /** Does one side's part of a TLS handshake. */
  void performHandshake(int connection, Runnable onCompleted) {
    usage.addCount(Usage.Counter.HANDSHAKES, 1);
    process(connection, convertToBytes(HANDSHAKE_US), onCompleted);
  }

  void chargeProtocolThread(int coreUs) {
    process(PROTOCOL_THREAD_QUEUE, convertToBytes(coreUs), () -> {});
  }

  private int convertToBytes(int coreUs) {
    return (int) (coreUs * bytesPerUs / CORE_COUNT);
  }

  private void process(int connection, int costBytes, Runnable onCompleted) {
    usage.addCount(Usage.Counter.BUSY_US, Math.round(costBytes / bytesPerUs));
    link.transmit(connection, costBytes, onCompleted);
  }
}
