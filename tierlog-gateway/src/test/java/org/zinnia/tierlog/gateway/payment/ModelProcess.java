package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * One gateway process on a {@link ModelLog}, without threads. While it starts, each of its bundles
 * is decided before {@link #submitBundle} returns; afterwards the test decides when.
 */
class ModelProcess implements LogAccess {
  /** Ends the start of a process that has been killed. */
  static final class KilledException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Submission(
      ModelLog.SignedBundle bundle, CompletableFuture<List<LogEntry>> result) {}

  final MemoryKeyTable table;
  PaymentWriter writer;
  boolean isKilled;
  boolean isSigning;
  boolean hasExactSequences;
  boolean isLogUnavailable;
  int readEntryCount;
  int failedPageCount;
  int minPageEntries = 1;
  long clockErrorMs;

  /** If set, the process has seen no later term. */
  Long knownLogTerm;

  /** Runs during the start, between signing a bundle and ordering it. */
  Runnable onStartBundleSigned = () -> {};

  private int floor;
  private final ModelLog log;
  private final Random random;
  private final List<Submission> submissions = new ArrayList<>();

  ModelProcess(ModelLog log, MemoryKeyTable table, Random random) {
    this.log = log;
    this.table = table;
    this.random = random;
  }

  void start(StreamSet streams, Duration retention) {
    start(new KeyIndex(this, streams, table, Payments.CIPHER, retention));
  }

  void start(KeyIndex keys) {
    writer = takeOver(this, keys, Runnable::run);
  }

  /** Takes the steps of a candidate of the election, and fails if another one wins. */
  static PaymentWriter takeOver(LogAccess log, KeyIndex keys, Executor executor) {
    long logTerm = log.getLogTerm();
    log.refreshFloor().join();
    keys.prepareTable(CompletableFuture.allOf());
    long number = log.getNextSequences(List.of(StreamSet.GENERATION_STREAM)).join().getFirst() + 1;
    WriterGeneration generation = new WriterGeneration(logTerm, number);
    if (!generation.tryStart(log, ModelLog.MEMBER, Bytes.EMPTY)) {
      throw new CompletionException(new FencedException("generation " + number + " is taken"));
    }
    return keys.startWriter(generation, CompletableFuture.allOf(), executor);
  }

  Optional<List<CompletableFuture<SubmitResult>>> trySubmit(List<Payment> payments) {
    return writer.trySubmit(writer.preparePayments(payments, null));
  }

  /** Delivers each decided bundle's result with the given probability, so in any order. */
  void deliverResults(double probability) {
    for (Submission submission : List.copyOf(submissions)) {
      if (submission.bundle().isRevokedIn(log.term)) {
        submissions.remove(submission);
        submission.result().completeExceptionally(new IllegalStateException("revoked"));
      } else if (log.isDecided(submission.bundle()) && random.nextDouble() < probability) {
        submissions.remove(submission);
        submission.result().complete(log.getWinners(submission.bundle()));
      }
    }
  }

  /** Returns a task that delivers the present results. Every bundle must be decided. */
  Runnable delayResults() {
    List<Runnable> deliveries = new ArrayList<>();
    for (Submission submission : submissions) {
      List<LogEntry> winners = log.getWinners(submission.bundle());
      deliveries.add(() -> submission.result().complete(winners));
    }
    submissions.clear();
    return () -> deliveries.forEach(Runnable::run);
  }

  /** Runs without faults until nothing is in flight. */
  void drainSubmissions() {
    writer.sendPayments();
    while (!submissions.isEmpty()) {
      submissions.forEach(submission -> log.orderBundle(submission.bundle()));
      deliverResults(1);
      if (submissions.stream()
          .anyMatch(sent -> sent.bundle().generation().number() != log.getGeneration())) {
        writer.runMaintenance();
      }
      writer.sendPayments();
    }
  }

  @Override
  public CompletableFuture<List<LogEntry>> submitBundle(
      InstructionId firstId, List<Bytes> instructions, WriterGeneration generation) {
    if (isKilled) {
      return CompletableFuture.failedFuture(new KilledException());
    }
    ModelLog.SignedBundle bundle = log.signBundle(firstId, instructions, generation);
    if (writer != null) {
      submissions.add(new Submission(bundle, new CompletableFuture<>()));
      return submissions.getLast().result();
    }
    if (firstId.stream() >= StreamSet.START_STREAM) {
      onStartBundleSigned.run();
    }
    if (isKilled) {
      return CompletableFuture.failedFuture(new KilledException());
    }
    log.orderBundle(bundle);
    if (!log.isDecided(bundle)) {
      // A successor has revoked the start record.
      submissions.add(new Submission(bundle, new CompletableFuture<>()));
      return submissions.getLast().result();
    }
    floor = log.entries.size();
    return CompletableFuture.completedFuture(log.getWinners(bundle));
  }

  /** Orders the undecided bundles as far as they leave no gap, as when the SDK sends them again. */
  void resendBundles() {
    submissions.forEach(submission -> log.orderBundle(submission.bundle()));
  }

  @Override
  public boolean isSigning() {
    return isSigning;
  }

  @Override
  public void cancelBundles() {
    List<Submission> cancelled = List.copyOf(submissions);
    submissions.clear();
    cancelled.forEach(submission -> submission.result().cancel(false));
  }

  @Override
  public CompletableFuture<Void> refreshFloor() {
    if (isLogUnavailable) {
      return new CompletableFuture<>();
    }
    floor = log.entries.size();
    knownLogTerm = null;
    return CompletableFuture.completedFuture(null);
  }

  /** Half of the answers are too low, as if every replica that was asked lagged or lied. */
  @Override
  public CompletableFuture<List<Long>> getNextSequences(List<Integer> streams) {
    int lag = hasExactSequences || random.nextBoolean() ? 0 : random.nextInt(8);
    return CompletableFuture.completedFuture(
        streams.stream().map(stream -> getLaggingSequence(log.getStream(stream), lag)).toList());
  }

  private long getLaggingSequence(List<LogEntry> stream, int lag) {
    int sequence = Math.max(0, stream.size() - lag);
    while (sequence < stream.size() && stream.get(sequence).index() < floor) {
      sequence++;
    }
    return sequence;
  }

  @Override
  public CompletableFuture<LogEntry> readEntry(InstructionId id) {
    return findEntry(id).thenApply(Optional::orElseThrow);
  }

  @Override
  public CompletableFuture<Optional<LogEntry>> findEntry(InstructionId id) {
    readEntryCount++;
    LogEntry entry = log.getStream(id.stream()).get((int) id.sequence());
    return answerUnlessLost(entry.index(), entry);
  }

  @Override
  public CompletableFuture<Optional<BlockBounds>> findBlockAfter(long timeMs) {
    return CompletableFuture.completedFuture(
        Optional.of(log.getBlockAfter(timeMs)).filter(_ -> !log.isLostTime.test(timeMs)));
  }

  @Override
  public CompletableFuture<Optional<BlockBounds>> findBlockOf(long index) {
    long timeMs = log.entryTimes.get((int) index);
    return answerUnlessLost(index, new BlockBounds(index, index + 1, timeMs, timeMs));
  }

  @Override
  public long getLogSize() {
    return log.entries.size();
  }

  @Override
  public CompletableFuture<List<LogEntry>> readEntries(long firstIndex) {
    int end = (int) Math.min(log.entries.size(), firstIndex + minPageEntries + random.nextInt(6));
    readEntryCount += end - (int) firstIndex;
    boolean isLost = LongStream.range(firstIndex, end).anyMatch(log.lostIndexes::contains);
    failedPageCount += isLost ? 1 : 0;
    return CompletableFuture.completedFuture(
        isLost ? List.of() : List.copyOf(log.entries.subList((int) firstIndex, end)));
  }

  @Override
  public long getLogTerm() {
    return knownLogTerm == null ? log.term : knownLogTerm;
  }

  @Override
  public long getTermEndIndex(long logTerm) {
    return log.termEndIndexes.tailMap(logTerm).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  private <T> CompletableFuture<Optional<T>> answerUnlessLost(long index, T answer) {
    return CompletableFuture.completedFuture(
        Optional.of(answer).filter(_ -> !log.lostIndexes.contains(index)));
  }

  @Override
  public long getCertifiedTimeMs() {
    return log.timeMs;
  }

  @Override
  public Random getRandom() {
    return log.fingerprintRandom;
  }

  @Override
  public long getHostTimeMs() {
    return log.timeMs + clockErrorMs;
  }

  @Override
  public long estimateTimeMs() {
    return log.timeMs + clockErrorMs;
  }

  @Override
  public CurrencyCode findDefaultCurrency() {
    return CurrencyCode.parse("EUR");
  }

  @Override
  public Hash findJarSha256() {
    return null;
  }
}
