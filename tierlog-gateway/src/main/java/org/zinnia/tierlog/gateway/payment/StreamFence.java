package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.GatewayRecord.Kind;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Takes the streams over from all earlier processes, crashed or still running.
 *
 * <p>A lying replica can hold a signed bundle for ever and order it when the stream reaches one of
 * its sequences, so neither waiting nor asking replicas shows that a predecessor's payment is gone.
 * Occupying its sequences does:
 *
 * <ol>
 *   <li>The process orders a unique claim, at sequence {@code c}. No predecessor can verify {@code
 *       c} as its own, so none has signed, or will sign, {@code c + window} or above.
 *   <li>It submits fillers up to there. Once each of those sequences is ordered, with a filler or
 *       with a predecessor's payment, the predecessors' part of the stream is final.
 *   <li>When all streams have come that far, it orders a second claim at each one's next sequence.
 *       Two processes that start together could otherwise each keep some of the streams.
 * </ol>
 *
 * <p>Step 2 is unnecessary if {@code c} is 0 or follows a release that can still be read. The
 * argument needs the predecessors' records, which a recovery plan can drop, so a plan revokes their
 * bundles.
 */
final class StreamFence {
  /** A claim loses to a predecessor's last bundles a few times, and to a busy process each time. */
  private static final int MAX_CLAIM_ATTEMPTS = 50;

  private final LogAccess log;
  private final StreamSet streams;
  private final int stream;
  private final long logTerm;

  private StreamFence(LogAccess log, StreamSet streams, int stream, long logTerm) {
    this.log = log;
    this.streams = streams;
    this.stream = stream;
    this.logTerm = logTerm;
  }

  /**
   * Returns, for each stream, the first sequence that only this process can write. It blocks, and
   * fails with the cause {@link FencedException} if another process interferes.
   *
   * @param tableUpdate is awaited before step 3, so that the key table stays below the result
   */
  static Map<Integer, Long> acquireStreams(
      LogAccess log, StreamSet streams, CompletableFuture<?> tableUpdate, long logTerm) {
    List<StreamFence> fences =
        streams.getStreams().stream()
            .map(stream -> new StreamFence(log, streams, stream, logTerm))
            .toList();
    Map<Integer, Long> filledEnds = runOnAll(fences, StreamFence::fencePredecessors);
    tableUpdate.join();
    return runOnAll(
        fences, fence -> fence.confirmClaim(Objects.requireNonNull(filledEnds.get(fence.stream))));
  }

  /** Makes the predecessors' part of each of {@code retiredStreams} final. It blocks. */
  static void retireStreams(LogAccess log, StreamSet streams, List<Integer> retiredStreams) {
    long logTerm = log.getLogTerm();
    runOnAll(
        retiredStreams.stream()
            .map(stream -> new StreamFence(log, streams, stream, logTerm))
            .toList(),
        StreamFence::fencePredecessors);
  }

  private CompletableFuture<Long> fencePredecessors() {
    return claimStream(0, 1).thenCompose(this::fillUnlessReleased);
  }

  private static Map<Integer, Long> runOnAll(
      List<StreamFence> fences, Function<StreamFence, CompletableFuture<Long>> step) {
    Map<Integer, CompletableFuture<Long>> started = new TreeMap<>();
    fences.forEach(fence -> started.put(fence.stream, step.apply(fence)));
    Map<Integer, Long> sequences = new TreeMap<>();
    started.forEach((stream, sequence) -> sequences.put(stream, sequence.join()));
    return sequences;
  }

  /** Never signs above the next sequence: a delayed claim could otherwise evict a successor. */
  private CompletableFuture<Long> claimStream(long minSequence, int attempt) {
    if (attempt > MAX_CLAIM_ATTEMPTS) {
      return CompletableFuture.failedFuture(new FencedException(stream));
    }
    return log.getNextSequences(List.of(stream))
        .thenApply(next -> Math.max(minSequence, next.getFirst()))
        .thenCompose(
            sequence ->
                submitClaim(sequence)
                    .thenCompose(
                        hasWon ->
                            hasWon
                                ? CompletableFuture.completedFuture(sequence)
                                : claimStream(sequence + 1, attempt + 1)));
  }

  private CompletableFuture<Long> confirmClaim(long sequence) {
    return submitClaim(sequence)
        .thenApply(
            hasWon -> {
              if (!hasWon) {
                throw new FencedException(stream);
              }
              return sequence + 1;
            });
  }

  private CompletableFuture<Boolean> submitClaim(long sequence) {
    Bytes claim = GatewayRecord.encodeClaim(log.estimateTimeMs());
    return log.submitBundle(createId(sequence), List.of(claim), logTerm)
        .thenApply(entries -> entries.getFirst().instruction().equals(claim));
  }

  private CompletableFuture<Long> fillUnlessReleased(long claimSequence) {
    CompletableFuture<Long> withoutFill = CompletableFuture.completedFuture(claimSequence + 1);
    if (claimSequence == 0) {
      return withoutFill;
    }
    return log.findEntry(createId(claimSequence - 1))
        .thenCompose(
            previous ->
                previous.isPresent()
                        && GatewayRecord.hasKind(previous.get().instruction(), Kind.RELEASE)
                    ? withoutFill
                    : fillSequences(claimSequence + 1, claimSequence + streams.window()));
  }

  private CompletableFuture<Long> fillSequences(long firstSequence, long endSequence) {
    Bytes filler = GatewayRecord.encodeFiller(log.estimateTimeMs());
    List<CompletableFuture<Void>> bundles = new ArrayList<>();
    for (long next = firstSequence; next < endSequence; next += Limits.MAX_BUNDLE_INSTRUCTIONS) {
      int count = (int) Math.min(Limits.MAX_BUNDLE_INSTRUCTIONS, endSequence - next);
      bundles.add(
          log.submitBundle(createId(next), Collections.nCopies(count, filler), logTerm)
              .thenAccept(this::checkNoLaterClaim));
    }
    return CompletableFuture.allOf(bundles.toArray(CompletableFuture[]::new))
        .thenApply(_ -> endSequence);
  }

  /** A claim among the fillers is a successor's, which relies on this process stopping there. */
  private void checkNoLaterClaim(List<LogEntry> entries) {
    if (entries.stream().anyMatch(e -> GatewayRecord.hasKind(e.instruction(), Kind.CLAIM))) {
      throw new FencedException(stream);
    }
  }

  private InstructionId createId(long sequence) {
    return streams.createId(stream, sequence);
  }
}
