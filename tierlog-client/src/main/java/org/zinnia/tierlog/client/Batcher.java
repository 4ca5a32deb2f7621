package org.zinnia.tierlog.client;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Assigns identifiers, collects instructions into bundles and bounds the memory that they hold.
 * Thread-safe: callers append under its lock, while hashing and signing happen on the event loop.
 */
final class Batcher {
  /**
   * A busy member's bundles end here, so that even one linger period spreads over several lanes.
   */
  private static final int TARGET_BUNDLE_BYTES = 256 << 10;

  /**
   * Charged for each instruction besides its bytes: about the size of its future and its
   * references.
   */
  private static final int INSTRUCTION_OVERHEAD_BYTES = 128;

  /** Lets a caller's loop over its unanswered submissions fill a bundle. */
  private static final int RETRY_LINGER_MS = 5;

  private static final int OVERDUE_MS_PER_LINGER_MS = 3;

  private static final class StreamState {
    long nextSequence;
    int unresolvedBundleCount;
    @Nullable Draft openRetryDraft;
  }

  /** Instructions with consecutive identifiers that are not yet signed. */
  private static final class Draft {
    final StreamState stream;
    final RetryToken firstToken;
    final List<Bytes> instructions = new ArrayList<>();
    final List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    final long openedMs = ClusterAccess.getNowMs();
    int chargedBytes;

    Draft(StreamState stream, RetryToken firstToken) {
      this.stream = stream;
      this.firstToken = firstToken;
    }

    /** The charge for each instruction also keeps a bundle within the limit on their number. */
    boolean hasRoom(Bytes instruction) {
      return chargedBytes + getCharge(instruction) <= TARGET_BUNDLE_BYTES;
    }
  }

  private final ClusterAccess cluster;
  private final Consumer<PendingBundle> bundleSink;
  private final Consumer<PendingBundle> retrySink;
  private final Runnable onConflict;
  private final long maxBufferedBytes;
  private final int lingerMs;
  private final int resendTimeoutMs;
  private final long writerId = new SecureRandom().nextLong();
  private final TreeMap<Integer, StreamState> streams = new TreeMap<>();
  private @Nullable Draft openDraft;
  private long bufferedBytes;
  private long nextSealMs = ClusterAccess.getNowMs();
  private int unresolvedBundleCount;

  /** When a bundle last got its result, or was sealed with none before it unresolved. */
  private long lastProgressMs;

  private boolean isClosed;

  /**
   * The sinks and {@code onConflict} run on the event loop; bundles reach a sink in the order of
   * sealing.
   */
  Batcher(
      ClusterAccess cluster,
      List<Integer> streamNumbers,
      long maxBufferedBytes,
      Consumer<PendingBundle> bundleSink,
      Consumer<PendingBundle> retrySink,
      Runnable onConflict) {
    this.cluster = cluster;
    this.maxBufferedBytes = maxBufferedBytes;
    this.bundleSink = bundleSink;
    this.retrySink = retrySink;
    this.onConflict = onConflict;
    this.lingerMs = cluster.getConfiguration().parameters().bundleLingerMs();
    this.resendTimeoutMs = cluster.getConfiguration().parameters().resendTimeoutMs();
    streamNumbers.forEach(number -> streams.put(number, new StreamState()));
  }

  /**
   * Skips identifiers that the log already holds. {@code sequences} is in ascending order of
   * stream.
   */
  synchronized void raiseNextSequences(List<Long> sequences) {
    sealOpenDraft();
    Iterator<Long> remaining = sequences.iterator();
    streams
        .values()
        .forEach(stream -> stream.nextSequence = Math.max(stream.nextSequence, remaining.next()));
  }

  synchronized Optional<Submission> trySubmit(Bytes instruction) {
    if (!hasRoom(instruction)) {
      return Optional.empty();
    }
    if (openDraft != null && !openDraft.hasRoom(instruction)) {
      sealOpenDraft();
    }
    Draft draft = openDraft != null ? openDraft : openNextDraft();
    RetryToken token = draft.firstToken.advanceSequence(draft.instructions.size());
    draft.stream.nextSequence++;
    return Optional.of(new Submission(token, appendInstruction(draft, instruction)));
  }

  /** Repeats a submission. Consecutive submissions of one writer share a bundle. */
  synchronized CompletableFuture<Receipt> retry(RetryToken token, Bytes instruction) {
    InstructionId id = token.id();
    StreamState stream = streams.get(id.stream());
    if (stream == null || id.member() != cluster.getCredentials().member()) {
      throw new IllegalArgumentException(
          "identifier "
              + id
              + " is not of this client, which writes streams "
              + streams.keySet()
              + " of member "
              + cluster.getCredentials().member());
    }
    Checks.checkArgument(
        id.sequence() <= stream.nextSequence,
        "identifier %s would leave a gap: the stream's next sequence is %d",
        id,
        stream.nextSequence);
    if (!hasRoom(instruction)) {
      return CompletableFuture.failedFuture(new BufferFullException());
    }
    if (id.sequence() == stream.nextSequence) {
      sealOpenDraft();
      stream.nextSequence++;
    }
    Draft draft = stream.openRetryDraft;
    if (draft == null
        || !draft.firstToken.advanceSequence(draft.instructions.size()).equals(token)
        || !draft.hasRoom(instruction)) {
      sealRetryDraft(stream);
      draft = new Draft(stream, token);
      stream.openRetryDraft = draft;
      cluster.scheduleTask(RETRY_LINGER_MS, () -> sealRetryDraft(stream));
    }
    return appendInstruction(draft, instruction);
  }

  /**
   * Accepts nothing more. What it has accepted has reached a sink before any later task of the
   * loop.
   */
  synchronized void close() {
    isClosed = true;
    streams.values().forEach(this::sealRetryDraft);
    sealOpenDraft();
  }

  private static int getCharge(Bytes instruction) {
    return instruction.getLength() + INSTRUCTION_OVERHEAD_BYTES;
  }

  private boolean hasRoom(Bytes instruction) {
    Checks.checkRange(
        "instruction size in bytes", instruction.getLength(), 0, Limits.MAX_INSTRUCTION_BYTES);
    if (isClosed) {
      throw TierlogException.createClosed();
    }
    return bufferedBytes + getCharge(instruction) <= maxBufferedBytes;
  }

  private CompletableFuture<Receipt> appendInstruction(Draft draft, Bytes instruction) {
    CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    draft.instructions.add(instruction);
    draft.receipts.add(receipt);
    draft.chargedBytes += getCharge(instruction);
    bufferedBytes += getCharge(instruction);
    return receipt;
  }

  /**
   * Takes the stream with the fewest bundles in flight: a quiet member stays on one stream, a busy
   * one rotates over all, and a stream on a stalled lane gets less. The draft lingers only while
   * another bundle is in flight, or was sealed less than one linger period ago.
   */
  private Draft openNextDraft() {
    Checks.checkState(!streams.isEmpty(), "the client has no streams, so it can only read");
    Map.Entry<Integer, StreamState> best =
        Collections.min(
            streams.entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().unresolvedBundleCount));
    InstructionId firstId =
        new InstructionId(
            cluster.getCredentials().member(), best.getKey(), best.getValue().nextSequence);
    RetryToken firstToken = new RetryToken(firstId, writerId);
    Draft draft = new Draft(best.getValue(), firstToken);
    openDraft = draft;
    cluster.scheduleTask(
        unresolvedBundleCount > 0 ? lingerMs : nextSealMs - draft.openedMs,
        () -> sealIfDue(firstToken));
    return draft;
  }

  /**
   * While no bundle gets a result, the linger grows with that time. An outage thus leaves a few
   * large bundles, and not thousands of small ones that every recovering replica must verify.
   */
  private synchronized void sealIfDue(RetryToken firstToken) {
    if (openDraft == null || !openDraft.firstToken.equals(firstToken)) {
      return;
    }
    long nowMs = ClusterAccess.getNowMs();
    long overdueMs = unresolvedBundleCount == 0 ? 0 : nowMs - lastProgressMs - resendTimeoutMs;
    if (nowMs - openDraft.openedMs >= overdueMs / OVERDUE_MS_PER_LINGER_MS) {
      sealOpenDraft();
    } else {
      cluster.scheduleTask(Math.max(1, lingerMs), () -> sealIfDue(firstToken));
    }
  }

  private void sealOpenDraft() {
    if (openDraft != null) {
      sealDraft(openDraft, bundleSink);
      openDraft = null;
      nextSealMs = ClusterAccess.getNowMs() + lingerMs;
    }
  }

  private synchronized void sealRetryDraft(StreamState stream) {
    if (stream.openRetryDraft != null) {
      sealDraft(stream.openRetryDraft, retrySink);
      stream.openRetryDraft = null;
    }
  }

  private void sealDraft(Draft draft, Consumer<PendingBundle> sink) {
    StreamState stream = draft.stream;
    int chargedBytes = draft.chargedBytes;
    stream.unresolvedBundleCount++;
    if (unresolvedBundleCount++ == 0) {
      lastProgressMs = ClusterAccess.getNowMs();
    }
    // It does not capture the draft, whose instructions the signed bundle has copied.
    Consumer<PendingBundle> onResolved =
        bundle -> {
          releaseBundle(stream, chargedBytes);
          if (bundle.hasConflict()) {
            onConflict.run();
          }
        };
    cluster
        .getExecutor()
        .execute(
            () ->
                sink.accept(
                    new PendingBundle(
                        cluster.getCredentials(),
                        draft.firstToken,
                        draft.instructions,
                        draft.receipts,
                        onResolved)));
  }

  private synchronized void releaseBundle(StreamState stream, int chargedBytes) {
    stream.unresolvedBundleCount--;
    unresolvedBundleCount--;
    lastProgressMs = ClusterAccess.getNowMs();
    bufferedBytes -= chargedBytes;
  }
}
