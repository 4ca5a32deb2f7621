package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.server.runtime.EventLoops;

/**
 * Moves the verification of other lanes' batches, which is most of a replica's work, off the bulk
 * loops. The replica's own lane, its relaying and its clients then do not wait behind it. Each
 * sender's messages stay in order. Thread-safe. See journal/transport.md.
 */
final class VerificationQueue {
  /** A smaller batch is not worth waking a thread. */
  private static final int MIN_DEFERRED_BYTES = 32 << 10;

  private final EventLoops loops;
  private final Predicate<PeerMessage> isDeferrable;
  private final int maxBytes;
  private final Semaphore freeBytes;
  private final Map<Integer, Integer> queuedCountsBySender = new ConcurrentHashMap<>();

  VerificationQueue(EventLoops loops, Predicate<PeerMessage> isDeferrable, int maxBytes) {
    this.loops = loops;
    this.isDeferrable = isDeferrable;
    this.maxBytes = maxBytes;
    this.freeBytes = new Semaphore(maxBytes, true);
  }

  /**
   * Runs {@code verification} now or later. Called on the bulk loop of {@code channel}, which a
   * full queue blocks just as verifying would. A later exception goes to the channel's pipeline.
   */
  void runVerification(
      int sender, Channel channel, PeerMessage message, int byteCount, Runnable verification) {
    boolean isDeferred = byteCount >= MIN_DEFERRED_BYTES && isDeferrable.test(message);
    if (!isDeferred && !queuedCountsBySender.containsKey(sender)) {
      verification.run();
      return;
    }
    int permitCount = Math.min(byteCount, maxBytes);
    freeBytes.acquireUninterruptibly(permitCount);
    queuedCountsBySender.merge(sender, 1, Integer::sum);
    loops
        .getVerifier(channel.eventLoop())
        .execute(
            () -> {
              try {
                verification.run();
              } catch (RuntimeException | Error e) {
                channel.pipeline().fireExceptionCaught(e);
              } finally {
                queuedCountsBySender.computeIfPresent(
                    sender, (_, count) -> count == 1 ? null : count - 1);
                freeBytes.release(permitCount);
              }
            });
  }
}
