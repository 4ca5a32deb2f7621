package org.zinnia.tierlog.client;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/**
 * Assigns identifiers, collects instructions into bundles and bounds the memory that they hold.
 * Thread-safe: callers append under its lock, while hashing and signing happen on the event loop.
 */
final class Batcher {

  /** Lets a caller's loop over its unanswered submissions fill a bundle. */
  private static final int RETRY_LINGER_MS = 5;

  /** After a pause, this many bundles are sealed without a linger. */
  private static final int MAX_BURST_BUNDLES = 3;

  private static final int MIN_BUNDLE_LIMIT_BYTES = 64 << 10;
  private static final int MAX_BUNDLE_LIMIT_BYTES = 256 << 10;

  /** Enough unresolved bundles to spread a busy member evenly over the lanes. */
  private static final int TARGET_BUNDLE_COUNT = 64;

  private static final class StreamState {
    final int number;

    /** In order of sequence. The first one awaits its caller's decision. */
    final Deque<HeldInstruction> heldInstructions = new ArrayDeque<>();

    /** The drafts and bundles that lack a result, by their first sequence. */
    final NavigableMap<Long, Draft> pendingDrafts = new TreeMap<>();

    final StreamEnd end = new StreamEnd();
    final EmptySequences emptySequences = new EmptySequences();
    long nextSequence;
    int unresolvedBundleCount;

    /** The sealed bundles that have not been sent yet. */
    int queuedBundleCount;

    /**
     * The highest sequence for which this client has reported a conflict. The event loop owns it.
     */
    long lastConflictSequence = -1;

    @Nullable Draft openDraft;
    @Nullable Draft openRetryDraft;

    StreamState(int number) {
      this.number = number;
    }
  }

  /** An instruction that has an identifier, and is not yet in a draft. */
  private static final class HeldInstruction {
    final RetryToken token;
    final long term;
    final IdentifierOrigin origin;
    final ReceiptFuture receipt = new ReceiptFuture();
    Bytes instruction;
    boolean isReleased;
    boolean isPrepared;

    HeldInstruction(RetryToken token, long term, IdentifierOrigin origin, Bytes instruction) {
      this.origin = origin;
      this.term = term;
      this.token = token;
      this.instruction = instruction;
    }
  }

  private final ClusterAccess cluster;
  private final Consumer<PendingBundle> bundleSink;
  private final Consumer<PendingBundle> retrySink;
  private final Runnable onConflict;
  private final long maxBufferedBytes;
  private final long writerId = new SecureRandom().nextLong();
  private final TreeMap<Integer, StreamState> streams = new TreeMap<>();

  /**
   * Takes the new instructions, until its draft is sealed or it has been assigned a full bundle.
   */
  private @Nullable StreamState selectedStream;

  private int assignedBytes;
  private long bufferedBytes;

  /** Of the application that ran when the client connected, which its new instructions are for. */
  private long applicationId;

  private long nextSealMs = ClusterAccess.getNowMs();

  /** The part of {@link #bufferedBytes} that is sealed and waits for credit. */
  private long queuedBytes;

  private boolean isClosed;

  /**
   * The sinks and {@code onConflict} run on the event loop; bundles reach a sink in the order of
   * sealing.
   */
  Batcher(
      ClusterAccess cluster,
      long maxBufferedBytes,
      Consumer<PendingBundle> bundleSink,
      Consumer<PendingBundle> retrySink,
      Runnable onConflict) {
    this.cluster = cluster;
    this.maxBufferedBytes = maxBufferedBytes;
    this.bundleSink = bundleSink;
    this.retrySink = retrySink;
    this.onConflict = onConflict;
  }

  /** The client calls it once, when it has proven the latest configuration. */
  synchronized void addStreams(List<Integer> streamNumbers) {
    applicationId = cluster.getConfiguration().computeApplicationId();
    streamNumbers.forEach(number -> streams.put(number, new StreamState(number)));
  }

  synchronized long getApplicationId() {
    return BundleHeader.selectApplicationId(applicationId, cluster.getConfiguration());
  }

  synchronized List<Integer> listStreams() {
    return List.copyOf(streams.keySet());
  }

  private Parameters getParameters() {
    return cluster.getConfiguration().computeEffectiveParameters();
  }

  /**
   * Skips identifiers that the log already holds. {@code sequences} is in ascending order of
   * stream.
   */
  synchronized void raiseNextSequences(List<Long> sequences) {
    Iterator<Long> remaining = sequences.iterator();
    for (StreamState stream : streams.values()) {
      long sequence = remaining.next();
      stream.nextSequence = Math.max(stream.nextSequence, sequence);
      stream.end.recordEnd(sequence, cluster.getFloor(), cluster.getEpochs());
    }
  }

  synchronized Optional<Submission> trySubmit(Bytes instruction) {
    if (!hasRoom(instruction)) {
      return Optional.empty();
    }
    StreamState stream = selectStream(instruction);
    HeldInstruction held = assignIdentifier(stream, instruction);
    releaseInstruction(stream, held, true);
    return Optional.of(new Submission(held.token, held.receipt));
  }

  synchronized PreparedSubmission prepare(Bytes instruction) {
    if (!hasRoom(instruction)) {
      throw new BufferFullException();
    }
    StreamState stream = selectStream(instruction);
    HeldInstruction held = assignIdentifier(stream, instruction);
    held.isPrepared = true;
    return new PreparedSubmission(
        held.token, held.receipt, isSent -> releaseInstruction(stream, held, isSent));
  }

  /** Repeats a submission. Consecutive submissions of one writer share a bundle. */
  synchronized CompletableFuture<Receipt> retry(RetryToken token, Bytes instruction) {
    StreamState stream = getStream(token.id());
    Checks.checkArgument(
        token.id().sequence() <= stream.nextSequence,
        "identifier %s would leave a gap: the stream's next sequence is %d",
        token.id(),
        stream.nextSequence);
    CompletableFuture<Receipt> attached = attachRetry(stream, token, instruction);
    if (attached != null) {
      return attached;
    }
    return hasRoom(instruction)
        ? appendCallersRetry(stream, token, instruction)
        : CompletableFuture.failedFuture(new BufferFullException());
  }

  /**
   * Lets a retry share the result of its pending original, or returns null. The failover bypasses a
   * silent or censoring replica by itself, so a copy would only add to an overload.
   */
  private @Nullable CompletableFuture<Receipt> attachRetry(
      StreamState stream, RetryToken token, Bytes instruction) {
    checkAcceptable(instruction);
    Map.Entry<Long, Draft> pending = stream.pendingDrafts.floorEntry(token.id().sequence());
    CompletableFuture<Receipt> receipt =
        pending == null || !hasRoom(Bytes.EMPTY)
            ? null
            : pending.getValue().attachRetry(token, cluster.getLatestTerm(), instruction);
    if (receipt != null) {
      bufferedBytes += Draft.getCharge(Bytes.EMPTY);
      var _ = receipt.whenComplete((_, _) -> releaseAttachedRetry());
    }
    return receipt;
  }

  private synchronized void releaseAttachedRetry() {
    bufferedBytes -= Draft.getCharge(Bytes.EMPTY);
  }

  /**
   * Repeats all of the submissions or none, and fills the gaps before them with empty instructions.
   */
  synchronized Map<RetryToken, CompletableFuture<Receipt>> retryAll(
      Map<RetryToken, Bytes> instructions) {
    List<Map.Entry<RetryToken, Bytes>> entries = new ArrayList<>(instructions.entrySet());
    entries.sort(Comparator.comparingLong(entry -> entry.getKey().id().sequence()));
    checkRoomForRetries(entries);
    Map<RetryToken, CompletableFuture<Receipt>> receipts = new LinkedHashMap<>();
    for (Map.Entry<RetryToken, Bytes> entry : entries) {
      RetryToken token = entry.getKey();
      StreamState stream = getStream(token.id());
      while (stream.nextSequence < token.id().sequence()) {
        fillGap(stream, createToken(stream, stream.nextSequence));
      }
      receipts.put(token, appendCallersRetry(stream, token, entry.getValue()));
    }
    return receipts;
  }

  private synchronized void fillGap(StreamState stream, RetryToken token) {
    if (!isClosed) {
      refillIfRevoked(stream, token, appendRetry(stream, token, Bytes.EMPTY));
    }
  }

  /**
   * No caller repeats the empty instruction that fills a gap. It moves no money, so it is safe to
   * sign it again even if its token has lost a conflict.
   */
  private void refillIfRevoked(
      StreamState stream, RetryToken token, CompletableFuture<Receipt> receipt) {
    var _ =
        receipt.whenComplete(
            (_, error) -> {
              if (error instanceof RevokedException) {
                fillGap(stream, token);
              } else {
                synchronized (this) {
                  stream.emptySequences.addSequence(token.id().sequence());
                }
              }
            });
  }

  private void checkRoomForRetries(List<Map.Entry<RetryToken, Bytes>> sortedEntries) {
    Map<Integer, Long> nextSequences = new HashMap<>();
    long freeBytes = maxBufferedBytes - bufferedBytes;
    for (Map.Entry<RetryToken, Bytes> entry : sortedEntries) {
      checkAcceptable(entry.getValue());
      InstructionId id = entry.getKey().id();
      long nextSequence = nextSequences.getOrDefault(id.stream(), getStream(id).nextSequence);
      nextSequences.put(id.stream(), Math.max(nextSequence, id.sequence() + 1));
      long gapLength = Math.clamp(id.sequence() - nextSequence, 0, Integer.MAX_VALUE);
      freeBytes -= gapLength * Draft.getCharge(Bytes.EMPTY) + Draft.getCharge(entry.getValue());
      if (freeBytes < 0) {
        throw new BufferFullException();
      }
    }
  }

  private StreamState getStream(InstructionId id) {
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
    return stream;
  }

  /** Also repeats the empty instructions beside it, which may be missing for the same reason. */
  private CompletableFuture<Receipt> appendCallersRetry(
      StreamState stream, RetryToken token, Bytes instruction) {
    long sequence = token.id().sequence();
    LongStream.range(stream.emptySequences.removeRun(sequence, -1), sequence)
        .forEach(earlier -> fillGap(stream, createToken(stream, earlier)));
    CompletableFuture<Receipt> receipt = appendRetry(stream, token, instruction);
    LongStream.rangeClosed(sequence + 1, stream.emptySequences.removeRun(sequence, 1))
        .forEach(later -> fillGap(stream, createToken(stream, later)));
    return receipt;
  }

  private CompletableFuture<Receipt> appendRetry(
      StreamState stream, RetryToken token, Bytes instruction) {
    stream.nextSequence = Math.max(stream.nextSequence, token.id().sequence() + 1);
    stream.end.onRetry(token.id().sequence(), cluster.getEpochs());
    long term = cluster.getLatestTerm();
    Draft draft = stream.openRetryDraft;
    if (draft == null || !draft.canAppend(token, term, instruction, getBundleLimitBytes())) {
      sealRetryDraft(stream);
      draft = new Draft(token, term);
      stream.openRetryDraft = draft;
      stream.pendingDrafts.putIfAbsent(token.id().sequence(), draft);
      cluster.scheduleTask(RETRY_LINGER_MS, () -> sealRetryDraft(stream));
    }
    ReceiptFuture receipt = new ReceiptFuture();
    draft.appendInstruction(instruction.copy(), receipt);
    draft.hasRecordedToken = true;
    bufferedBytes += Draft.getCharge(instruction);
    return receipt;
  }

  /**
   * Accepts nothing more. What is held fails, and the rest has reached a sink before any later task
   * of the loop.
   */
  synchronized void close() {
    isClosed = true;
    for (StreamState stream : streams.values()) {
      sealRetryDraft(stream);
      sealOpenDraft(stream);
      stream.heldInstructions.forEach(
          held -> held.receipt.completeExceptionally(TierlogException.createClosed()));
      stream.heldInstructions.clear();
    }
  }

  private boolean hasRoom(Bytes instruction) {
    checkAcceptable(instruction);
    return bufferedBytes + Draft.getCharge(instruction) <= maxBufferedBytes;
  }

  private void checkAcceptable(Bytes instruction) {
    Checks.checkRange(
        "instruction size in bytes", instruction.getLength(), 0, Limits.MAX_INSTRUCTION_BYTES);
    if (isClosed) {
      throw TierlogException.createClosed();
    }
  }

  /**
   * Takes the stream with the fewest bundles in flight: a quiet member stays on one stream, a busy
   * one rotates over all, and a stream on a stalled lane gets less.
   */
  private StreamState selectStream(Bytes instruction) {
    Checks.checkState(!streams.isEmpty(), "the client has no streams, so it can only read");
    if (selectedStream != null
        && assignedBytes + Draft.getCharge(instruction) > getBundleLimitBytes()) {
      sealOpenDraft(selectedStream);
      selectedStream = null;
    }
    if (selectedStream == null) {
      assignedBytes = 0;
      selectedStream =
          Collections.min(
              streams.values(),
              Comparator.<StreamState>comparingInt(stream -> stream.unresolvedBundleCount)
                  .thenComparingInt(stream -> stream.heldInstructions.size()));
    }
    if (selectedStream.end.mayBeDropped(cluster.getEpochs())) {
      throw new TierlogException(
          "the recovery plan of term %d may have dropped instruction %s and earlier ones, before which no later one is ordered. Repeat them with their retry tokens, or connect again"
              .formatted(
                  cluster.getLatestTerm(),
                  new InstructionId(
                      cluster.getCredentials().member(),
                      selectedStream.number,
                      selectedStream.end.getEndSequence() - 1)));
    }
    OptionalLong failedSequence = selectedStream.end.findFailedSequence();
    if (failedSequence.isPresent()) {
      throw new TierlogException(
          "instruction %s has failed because its key was no longer a client key, and no later one is ordered before it. Repeat the failed instructions with their retry tokens, or connect again"
              .formatted(
                  new InstructionId(
                      cluster.getCredentials().member(),
                      selectedStream.number,
                      failedSequence.getAsLong())));
    }
    assignedBytes += Draft.getCharge(instruction);
    return selectedStream;
  }

  /**
   * Each bundle costs every replica a signature, so bundles grow with the bytes in flight. A
   * backlog does not count, since large bundles would delay other members on a slow link.
   */
  private int getBundleLimitBytes() {
    return Math.clamp(
        (bufferedBytes - queuedBytes) / TARGET_BUNDLE_COUNT,
        MIN_BUNDLE_LIMIT_BYTES,
        MAX_BUNDLE_LIMIT_BYTES);
  }

  private RetryToken createToken(StreamState stream, long sequence) {
    return new RetryToken(
        new InstructionId(cluster.getCredentials().member(), stream.number, sequence),
        writerId,
        getApplicationId());
  }

  private HeldInstruction assignIdentifier(StreamState stream, Bytes instruction) {
    HeldInstruction held =
        new HeldInstruction(
            createToken(stream, stream.nextSequence),
            cluster.getLatestTerm(),
            IdentifierOrigin.createNow(cluster),
            instruction.copy());
    stream.heldInstructions.add(held);
    stream.nextSequence++;
    bufferedBytes += Draft.getCharge(instruction);
    return held;
  }

  private synchronized void releaseInstruction(
      StreamState stream, HeldInstruction held, boolean isSent) {
    if (!isSent) {
      bufferedBytes -= held.instruction.getLength();
      held.instruction = Bytes.EMPTY;
      held.isPrepared = false;
      refillIfRevoked(stream, held.token, held.receipt);
    }
    held.isReleased = true;
    Deque<HeldInstruction> queue = stream.heldInstructions;
    while (!isClosed && !queue.isEmpty() && queue.getFirst().isReleased) {
      appendToDraft(stream, queue.removeFirst());
    }
  }

  /** A draft lingers only while the client seals more than one bundle per linger period. */
  private void appendToDraft(StreamState stream, HeldInstruction held) {
    RetryToken token = held.token;
    Draft draft = stream.openDraft;
    if (draft == null
        || !draft.canAppend(token, held.term, held.instruction, getBundleLimitBytes())) {
      sealOpenDraft(stream);
      draft = new Draft(token, held.term);
      stream.openDraft = draft;
      stream.pendingDrafts.put(token.id().sequence(), draft);
      cluster.scheduleTask(nextSealMs - draft.openedMs, () -> sealIfDue(stream, token));
    }
    draft.appendInstruction(held.instruction, held.receipt);
    draft.origins.add(held.origin);
    draft.hasRecordedToken |= held.isPrepared;
  }

  /**
   * A draft stays open while an earlier bundle of its stream waits for credit. A backlog thus has a
   * few large bundles, and not thousands of small ones that every replica must verify.
   */
  private synchronized void sealIfDue(StreamState stream, RetryToken firstToken) {
    Draft openDraft = stream.openDraft;
    if (openDraft != null && openDraft.firstToken.equals(firstToken)) {
      openDraft.isLingerOver = true;
      if (stream.queuedBundleCount == 0) {
        sealOpenDraft(stream);
      } else if (stream.equals(selectedStream)) {
        selectedStream = null;
      }
    }
  }

  private void sealOpenDraft(StreamState stream) {
    if (stream.openDraft != null) {
      sealDraft(stream, stream.openDraft, bundleSink);
      stream.openDraft = null;
      if (stream.equals(selectedStream)) {
        selectedStream = null;
      }
      long nowMs = ClusterAccess.getNowMs();
      int lingerMs = getParameters().bundleLingerMs();
      nextSealMs =
          Math.clamp(nextSealMs, nowMs - (MAX_BURST_BUNDLES - 1L) * lingerMs, nowMs) + lingerMs;
    }
  }

  private synchronized void sealRetryDraft(StreamState stream) {
    if (stream.openRetryDraft != null) {
      sealDraft(stream, stream.openRetryDraft, retrySink);
      stream.openRetryDraft = null;
    }
  }

  private void sealDraft(StreamState stream, Draft draft, Consumer<PendingBundle> sink) {
    int chargedBytes = draft.chargedBytes;
    long firstSequence = draft.firstToken.id().sequence();
    boolean hasRecordedToken = draft.hasRecordedToken;
    List<IdentifierOrigin> origins = draft.origins;
    stream.unresolvedBundleCount++;
    stream.queuedBundleCount++;
    queuedBytes += chargedBytes;

    PendingBundle.Owner owner =
        new PendingBundle.Owner() {
          @Override
          public void onDequeued() {
            dequeueBundle(stream, chargedBytes);
          }

          @Override
          public void onConflict(long sequence) {
            stream.lastConflictSequence = Math.max(stream.lastConflictSequence, sequence);
          }

          @Override
          public void onOrdered(Receipt last) {
            synchronized (Batcher.this) {
              stream.end.recordEnd(
                  last.getId().sequence() + 1, last.getIndex() + 1, cluster.getEpochs());
            }
          }

          @Override
          public void onKeyRetired(long lastSequence) {
            synchronized (Batcher.this) {
              stream.end.recordFailure(lastSequence);
            }
          }

          @Override
          public void onResolved(boolean hasConflict) {
            releaseBundle(stream, draft);
            if (hasConflict) {
              onConflict.run();
            }
          }

          @Override
          public boolean canSignInLaterTerm() {
            synchronized (Batcher.this) {
              return !hasRecordedToken
                  && stream.lastConflictSequence < firstSequence
                  && !stream.end.mayBeDropped(cluster.getEpochs());
            }
          }

          @Override
          public boolean isWithinRetention(int position) {
            return !origins.isEmpty() && origins.get(position).isWithinRetention(cluster);
          }
        };
    cluster
        .getExecutor()
        .execute(
            () -> {
              PendingBundle pending =
                  new PendingBundle(
                      cluster,
                      draft.firstToken,
                      draft.term,
                      draft.instructions,
                      draft.receipts,
                      owner);
              draft.instructions = pending.listInstructions();
              sink.accept(pending);
            });
  }

  private synchronized void dequeueBundle(StreamState stream, int chargedBytes) {
    queuedBytes -= chargedBytes;
    if (--stream.queuedBundleCount == 0
        && stream.openDraft != null
        && stream.openDraft.isLingerOver) {
      sealOpenDraft(stream);
    }
  }

  private synchronized void releaseBundle(StreamState stream, Draft draft) {
    stream.unresolvedBundleCount--;
    stream.pendingDrafts.remove(draft.firstToken.id().sequence(), draft);
    bufferedBytes -= draft.chargedBytes;
  }
}
