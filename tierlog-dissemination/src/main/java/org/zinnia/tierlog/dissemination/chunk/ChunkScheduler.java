package org.zinnia.tierlog.dissemination.chunk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Lets small batches pass a large bundle in the view that this replica leads. A lane is a chain, so
 * every batch after that bundle's would wait for all of its copies. The leader therefore defers the
 * bundle, sends it in paced chunks between its batches, and proposes it after the last chunk.
 */
public final class ChunkScheduler {
  /** A bundle is large only if it exceeds the load of the last timeout divided by this. */
  private static final int RECENT_LOAD_DIVISOR = 4;

  private final StepClock clock;
  private final int laneTimeoutMs;
  private final ChunkSender sender;

  /** The bundles that have been taken from the mempool and not proposed, in order. */
  private final Deque<VerifiedBundle> deferred = new ArrayDeque<>();

  /** Of the first deferred bundle. */
  private @Nullable Transfer transfer;

  private int chunkedBytes;

  /** The bytes taken from the mempool, which decay with a time constant of a timeout. */
  private double recentBytes;

  private long lastTakenMs;

  /** Sends a chunk of the bundle that was deferred from the batch at {@code height}. */
  @FunctionalInterface
  public interface ChunkSender {
    void sendChunk(long height, int offset, Bytes bytes);
  }

  private final class Transfer {
    final VerifiedBundle bundle;
    final long height;
    final long startMs = clock.getNowMs();
    int sentBytes;

    Transfer(VerifiedBundle bundle, long height) {
      this.bundle = bundle;
      this.height = height;
    }

    boolean isComplete() {
      return sentBytes == bundle.getByteCount();
    }

    long getNextChunkMs() {
      int byteCount = bundle.getByteCount();
      return startMs + (long) Timing.computeChunkingMs(byteCount) * sentBytes / byteCount;
    }

    void sendNextChunk() {
      Bytes bytes = ChunkBuffer.sliceChunk(bundle.getBundle().toBytes(), sentBytes);
      sender.sendChunk(height, sentBytes, bytes);
      sentBytes += bytes.getLength();
    }
  }

  public ChunkScheduler(StepClock clock, int laneTimeoutMs, ChunkSender sender) {
    this.clock = clock;
    this.laneTimeoutMs = laneTimeoutMs;
    this.sender = sender;
  }

  /**
   * Returns the body that must be proposed at {@code height}, or null if there is none. It is not
   * null if {@code mempool} has supplied one, but may then be empty.
   */
  public @Nullable BatchBody selectBody(long height, Supplier<@Nullable BatchBody> mempool) {
    chunkedBytes = 0;
    BatchBody taken = countBytes(deferred.stream()) < Limits.MAX_BATCH_BYTES ? mempool.get() : null;
    recentBytes *= StrictMath.exp((double) (lastTakenMs - clock.getNowMs()) / laneTimeoutMs);
    lastTakenMs = clock.getNowMs();
    if (taken != null) {
      recentBytes += taken.getBatch().byteCount();
      if (deferred.isEmpty() && taken.getBundles().stream().noneMatch(this::isLarge)) {
        return taken;
      }
      deferred.addAll(taken.getBundles());
    }
    StreamId blockedStream = finishTransfer();
    List<VerifiedBundle> bundles = takeBundles(blockedStream);
    if (taken == null && bundles.isEmpty()) {
      return null;
    }
    // The mempool stops after the bundle that exceeds its limit, so the others fit the window.
    if (transfer == null
        && bundles.size() > (chunkedBytes > 0 ? 1 : 0)
        && isLarge(bundles.getLast())) {
      transfer = new Transfer(bundles.getLast(), height);
      deferred.addFirst(bundles.removeLast());
      clock.requestPoll();
    }
    return BatchBody.concatenate(bundles);
  }

  /** Returns the size of the latest body's first bundle if that was sent in chunks, or else 0. */
  public int getChunkedBytes() {
    return chunkedBytes;
  }

  public boolean hasTransfer() {
    return transfer != null;
  }

  /** Sends the chunks that are due. */
  public void poll() {
    while (transfer != null && !transfer.isComplete() && clock.isDue(transfer.getNextChunkMs())) {
      transfer.sendNextChunk();
      clock.requestPoll();
    }
  }

  /**
   * Ends the transfer if it is complete. If much waits for it, the remaining chunks go at once, so
   * that pacing never limits the lane's rate. Returns the stream that stays deferred, if any.
   */
  private @Nullable StreamId finishTransfer() {
    if (transfer == null) {
      return null;
    }
    StreamId stream = transfer.bundle.getHeader().stream();
    long waitingBytes =
        countBytes(
            deferred.stream()
                .skip(1)
                .filter(bundle -> isLarge(bundle) || bundle.getHeader().stream().equals(stream)));
    if (!transfer.isComplete() && waitingBytes <= Limits.MAX_UNCHUNKED_BUNDLE_BYTES) {
      return stream;
    }
    while (!transfer.isComplete()) {
      transfer.sendNextChunk();
    }
    chunkedBytes = transfer.sentBytes;
    transfer = null;
    return null;
  }

  /** Removes the deferred bundles that fit one batch, except those of {@code blockedStream}. */
  private List<VerifiedBundle> takeBundles(@Nullable StreamId blockedStream) {
    List<VerifiedBundle> bundles = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<VerifiedBundle> iterator = deferred.iterator(); iterator.hasNext(); ) {
      VerifiedBundle bundle = iterator.next();
      if (bundle.getHeader().stream().equals(blockedStream)) {
        continue;
      }
      byteCount += bundle.getByteCount();
      if (byteCount > Limits.MAX_BATCH_BYTES || bundles.size() == Limits.MAX_BATCH_BUNDLES) {
        break;
      }
      bundles.add(bundle);
      iterator.remove();
    }
    return bundles;
  }

  private boolean isLarge(VerifiedBundle bundle) {
    return bundle.getByteCount()
        > Math.max(Limits.MAX_UNCHUNKED_BUNDLE_BYTES, recentBytes / RECENT_LOAD_DIVISOR);
  }

  private static long countBytes(Stream<VerifiedBundle> bundles) {
    return bundles.mapToLong(VerifiedBundle::getByteCount).sum();
  }
}
