package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The extra time that a lane's leader gets while it says that a batch is in transit. A bundle
 * cannot be split, so on a slow link every leader needs longer than a fixed timeout. The claim
 * alone earns nothing, since liars can make it. Each round that ends during a transfer triples the
 * timeout extension.
 */
final class TransferTimeoutExtension {
  private static final int GROWTH_FACTOR = 3;
  private static final int MAX_EXTENSION_TIMEOUTS = 64;

  /** A keepalive covers the next one, or else the batch's certificate and commit. */
  private static final int TRANSFER_TIMEOUTS = 2;

  /** The timeout extension outlasts the time in which a bundle reaches the next leader. */
  private static final int RESET_TIMEOUTS = 2 * MAX_EXTENSION_TIMEOUTS;

  private final long timeoutMs;
  private final Deadline transferEnd;

  /** Until then, a batch that this validator sees committed may be one that was slow. */
  private final Deadline relayEnd;

  private final Deadline reset;
  private int transferBytes;
  private int lostBytes;
  private long extensionMs;

  TransferTimeoutExtension(int timeoutMs, StepClock clock) {
    this.timeoutMs = timeoutMs;
    this.transferEnd = new Deadline(clock);
    this.relayEnd = new Deadline(clock);
    this.reset = new Deadline(clock);
  }

  /** Reports the leader's claim that a batch of {@code byteCount} still awaits its certificate. */
  void onKeepalive(int byteCount) {
    extensionMs = getEarnedExtensionMs();
    transferBytes = byteCount;
    transferEnd.restart(TRANSFER_TIMEOUTS * timeoutMs);
    relayEnd.restart(TRANSFER_TIMEOUTS * (timeoutMs + extensionMs));
    reset.restart(RESET_TIMEOUTS * timeoutMs);
  }

  void onNewRound() {
    if (!transferEnd.hasExpired() && extensionMs < getMaxExtensionMs()) {
      extensionMs =
          Math.min(Math.max(GROWTH_FACTOR * extensionMs, timeoutMs / 2), getMaxExtensionMs());
      lostBytes = transferBytes;
    }
    transferEnd.expire();
  }

  /** A batch of a similar size that needed no keepalive shows that the links are fast enough. */
  void onCommitted(int byteCount) {
    if (byteCount > lostBytes / 2 && relayEnd.hasExpired()) {
      extensionMs = 0;
    }
  }

  /** Returns the timeout extension that a leader would get with a keepalive. */
  long getEarnedExtensionMs() {
    return (extensionMs == 0 || reset.hasExpired()) ? 0 : extensionMs;
  }

  long getExtensionMs() {
    return (extensionMs == 0 || transferEnd.hasExpired()) ? 0 : extensionMs;
  }

  private long getMaxExtensionMs() {
    return Math.min(Timing.computeMaxTransferMs(transferBytes), MAX_EXTENSION_TIMEOUTS * timeoutMs);
  }
}
