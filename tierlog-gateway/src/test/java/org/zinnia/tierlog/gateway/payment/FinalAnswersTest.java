package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.GatewayMetrics;
import org.zinnia.tierlog.gateway.api.WriterRouter;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterOverloadedException;
import org.zinnia.tierlog.gateway.writer.WriterSource;
import org.zinnia.tierlog.gateway.writer.WriterSource.Writer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Seeded runs of several gateways that are paused between any two steps, killed, stopped, restarted
 * with old tables, wrong clocks or another retention, and left with a log that has dropped blocks.
 * Any of them may take over at any time, and use any other as its writer. Covers bugs 5, 14, 15, 16
 * and 27.
 */
class FinalAnswersTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 60);
  private static final int STEP_COUNT = 4000;
  private static final int GATEWAY_COUNT = 3;
  private static final int MAX_REQUESTS_PER_GATEWAY = 3;

  private final GatewayMetrics metrics = new Admission().getMetrics();
  private final Multiset<String> answerCounts = HashMultiset.create();

  @Test
  void givesOnlyFinalAnswersThatTheLogBearsOut() throws Exception {

    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      try (ModelScheduler scheduler = new ModelScheduler(random)) {
        new Run(random, scheduler).runAndCheck();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }

    for (String answer :
        List.of(
            "SAVED", "REPLAYED", "CONFLICT", "OUTCOME_UNKNOWN", "OVERLOADED", "found", "unknown")) {
      assertThat(answerCounts.count(answer))
          .as("%s in %s", answer, answerCounts)
          .isGreaterThan(SEED_COUNT);
    }
  }

  private final class Run {
    private final Random random;
    private final ModelScheduler scheduler;

    private final StreamSet streams;
    private final ModelLog log = new ModelLog();
    private final AnswerChecker checker = new AnswerChecker(log);
    private final List<ModelGateway> gateways = new ArrayList<>();
    private final List<Map.Entry<ModelLog.SignedBundle, CompletableFuture<List<LogEntry>>>>
        submissions = new ArrayList<>();
    private final Map<Integer, String> keysByNumber = new HashMap<>();
    private long retentionMs;
    private int keyCount = 1;
    private boolean hasFaults = true;

    Run(Random random, ModelScheduler scheduler) {
      this.random = random;
      this.scheduler = scheduler;

      streams = new StreamSet(ModelLog.MEMBER, 256, random.nextInt(1, 3), random.nextInt(2, 6));
      retentionMs = chooseRetentionMs();
      for (int i = 0; i < GATEWAY_COUNT; i++) {
        gateways.add(new ModelGateway(new MemoryKeyTable()));
      }
    }

    void runAndCheck() {
      for (int step = 0; step < STEP_COUNT; step++) {
        injectEvent(random.nextInt(GATEWAY_COUNT));
        if (random.nextInt(4) == 0) {
          orderAnyBundle();
        }
        scheduler.runStep();
      }
      hasFaults = false;
      restartGateways();
      ModelGateway last = gateways.getFirst();
      last.takeOver();
      runUntilIdle();
      if (last.writer == null) {
        // The record of a killed candidate has won, and an election would try again.
        last.takeOver();
        runUntilIdle();
      }
      assertThat(last.writer).as("the writer without faults").isNotNull();
      last.submitPayments(
          IntStream.range(0, keyCount).mapToObj(key -> createPayment(getKey(key), 1)).toList());
      runUntilIdle();
      assertThat(last.requestCount).as("unanswered requests without faults").isZero();
      checker.checkLog();
    }

    private void runUntilIdle() {
      boolean hasProgressed = true;
      while (hasProgressed) {
        hasProgressed = scheduler.runStep() || orderAnyBundle();
      }
    }

    private void injectEvent(int slot) {
      ModelGateway gateway = gateways.get(slot);
      int choice = random.nextInt(2000);
      if (choice < 1) {
        retentionMs = chooseRetentionMs();
        restartGateways();
      } else if (choice < 2) {
        checker.checkLog();
        log.truncateLog(Math.max(0, log.entries.size() - random.nextInt(20)));
        submissions.clear();
        checker.recordTruncation();
        restartGateways();
      } else if (choice < 6) {
        restartGateway(slot);
      } else if (choice < 8) {
        gateway.stopGateway();
      } else if (choice < 20 || gateways.stream().noneMatch(other -> other.isUsingTable)) {
        gateway.takeOver();
      } else if (choice < 30) {
        gateway.host.isPaused = true;
      } else if (choice < 70) {
        gateway.host.isPaused = false;
      } else if (choice < 100) {
        gateway.runMaintenance();
      } else if (choice < 200) {
        log.timeMs += random.nextInt(20) == 0 ? random.nextInt(40) : 1;
      } else if (choice < 400 && gateway.requestCount < MAX_REQUESTS_PER_GATEWAY) {
        List<String> keys = Stream.generate(this::chooseKey).limit(random.nextInt(1, 3)).toList();
        if (random.nextInt(3) == 0) {
          gateway.findPayments(keys);
        } else {
          gateway.submitPayments(
              keys.stream()
                  .map(key -> createPayment(key, random.nextInt(6) == 0 ? 2 : 1))
                  .toList());
        }
      }
    }

    private void restartGateways() {
      IntStream.range(0, GATEWAY_COUNT).forEach(this::restartGateway);
    }

    private void restartGateway(int slot) {
      ModelGateway killed = gateways.get(slot);
      killed.host.isKilled = true;
      killed.calls.forEach(call -> call.completeExceptionally(new IOException("connection reset")));
      int updateCount = killed.table.getUpdateCount();
      int keptCount = random.nextInt(4) == 0 ? random.nextInt(updateCount + 1) : updateCount;
      gateways.set(slot, new ModelGateway(killed.table.copyPrefix(keptCount)));
    }

    private boolean orderAnyBundle() {
      List<ModelLog.SignedBundle> bundles = log.findOrderableBundles();
      if (!bundles.isEmpty()) {
        log.orderBundle(bundles.get(random.nextInt(bundles.size())));
      }
      return submissions.removeIf(
              submission ->
                  log.isDecided(submission.getKey())
                      && submission.getValue().complete(log.getWinners(submission.getKey())))
          || !bundles.isEmpty();
    }

    private long chooseRetentionMs() {
      return random.nextInt(3) == 0 ? 100_000 : random.nextInt(5, 60);
    }

    private String getKey(int number) {
      return keysByNumber.computeIfAbsent(number, _ -> Payments.createKey(log.timeMs, number));
    }

    private String chooseKey() {
      return getKey(
          random.nextInt(4) == 0
              ? keyCount++
              : keyCount - 1 - random.nextInt(Math.min(keyCount, 6)));
    }

    /** The real router, key index and writer of one process. */
    private final class ModelGateway implements WriterSource {
      final ModelScheduler.Host host = scheduler.new Host();
      final MemoryKeyTable table;
      final List<CompletableFuture<?>> calls = new ArrayList<>();
      boolean isUsingTable;
      int requestCount;

      private final LogAccess access;
      private final KeyIndex keys;
      private final WriterRouter router;
      private final Executor writerThread = host.createExecutor();
      private final Executor executor = task -> writerThread.execute(() -> runWriterTask(task));
      private final CompletableFuture<Void> termination = new CompletableFuture<>();
      private PaymentWriter writer;
      private long floor;

      ModelGateway(MemoryKeyTable table) {
        this.table = table;
        access = createLogAccess();
        keys =
            new KeyIndex(access, streams, table, Payments.CIPHER, Duration.ofMillis(retentionMs));
        router = new WriterRouter(this, () -> floor, metrics, Duration.ZERO);
      }

      /** Returns any process that takes itself for the writer. */
      @Override
      public CompletableFuture<Writer> getWriter() {
        return host.deliverResult(CompletableFuture.allOf())
            .thenApply(
                _ -> {
                  List<ModelGateway> writers =
                      gateways.stream().filter(gateway -> gateway.writer != null).toList();
                  Checks.checkState(!writers.isEmpty(), "no gateway is the writer");
                  return new Writer(
                      0, new ModelStore(this, writers.get(random.nextInt(writers.size()))));
                });
      }

      @Override
      public CompletableFuture<Void> getTermination() {
        return termination;
      }

      void stopGateway() {
        termination.complete(null);
        if (writer != null) {
          executor.execute(writer::stopAfterDrain);
        }
      }

      void takeOver() {
        useTable(
            () -> {
              writer = ModelProcess.takeOver(access, keys, executor);
              host.deliverResult(writer.getTermination()).join();
            });
      }

      void runMaintenance() {
        if (writer == null) {
          useTable(keys::updateTable);
        } else {
          executor.execute(writer::runMaintenance);
        }
      }

      void submitPayments(List<Payment> payments) {
        List<AnswerChecker.Attempt> attempts =
            payments.stream().map(checker::recordAttempt).toList();
        startRequest(
            attempts,
            deadlineNs -> {
              List<SubmitResult> results = router.submitPayments(payments, "UID:0", deadlineNs);
              for (int i = 0; i < payments.size(); i++) {
                checker.checkResult(attempts.get(i), results.get(i));
                answerCounts.add(results.get(i).status().name());
              }
            });
      }

      void findPayments(List<String> requestedKeys) {
        AnswerChecker.Start start = checker.recordStart();
        startRequest(
            List.of(),
            deadlineNs -> {
              FoundPayments found = router.lookUpKeys(requestedKeys, deadlineNs);
              for (String key : requestedKeys) {
                SavedPayment saved = found.payments().get(key);
                if (found.isOutcomeUnknown(key)) {
                  checker.checkOutcomeUnknown(key);
                } else if (saved == null) {
                  checker.checkUnknown(key, start);
                } else {
                  checker.checkFound(key, start, saved.id(), saved.index());
                }
                answerCounts.add(saved == null ? "unknown" : "found");
              }
            });
      }

      private void startRequest(List<AnswerChecker.Attempt> attempts, LongConsumer request) {
        requestCount++;
        host.startTask(
            () -> {
              try {
                request.accept(System.nanoTime() + Duration.ofHours(1).toNanos());
              } catch (ApiException e) {
                attempts.forEach(
                    attempt -> attempt.isRefused = e.getKind() != ApiException.Kind.UNAVAILABLE);
                answerCounts.add(e.getKind().name());
              }
              requestCount--;
            });
      }

      /** A linger period ends after each task. */
      private void runWriterTask(Runnable task) {
        task.run();
        if (writer != null) {
          writer.sendPayments();
        }
      }

      private void useTable(Runnable user) {
        if (isUsingTable) {
          return;
        }
        isUsingTable = true;
        host.startTask(
            () -> {
              try {
                user.run();
              } catch (CompletionException e) {
                assertThat(e).hasRootCauseInstanceOf(FencedException.class);
              }
              writer = null;
              isUsingTable = false;
            });
      }

      /** Every answer of the log arrives in a later step, by when it may be stale. */
      private LogAccess createLogAccess() {
        ModelProcess process = new ModelProcess(log, table, random);
        process.hasExactSequences = true;
        process.clockErrorMs = random.nextBoolean() ? 0 : random.nextInt(-200, 200);
        return Reflection.newProxy(
            LogAccess.class,
            (_, method, arguments) -> {
              if (method.getReturnType() != CompletableFuture.class) {
                return method.invoke(process, arguments);
              }
              if (method.getName().equals("submitBundle")) {
                return submitBundle(
                    (InstructionId) arguments[0],
                    ((List<?>) arguments[1]).stream().map(Bytes.class::cast).toList(),
                    (WriterGeneration) arguments[2]);
              }
              return host.deliverResult((CompletableFuture<?>) method.invoke(process, arguments));
            });
      }

      private CompletableFuture<List<LogEntry>> submitBundle(
          InstructionId firstId, List<Bytes> instructions, WriterGeneration generation) {
        submissions.add(
            Map.entry(
                log.signBundle(firstId, instructions, generation), new CompletableFuture<>()));
        return host.deliverResult(submissions.getLast().getValue());
      }
    }

    /** A connection that may be refused for overload, or reset at any time. */
    private final class ModelStore implements PaymentStore {
      private final ModelGateway caller;
      private final ModelGateway callee;
      private final PaymentWriter writer;

      ModelStore(ModelGateway caller, ModelGateway callee) {
        this.caller = caller;
        this.callee = callee;
        this.writer = callee.writer;
      }

      @Override
      public CompletableFuture<List<SubmitResult>> submitPayments(
          List<? extends KeyedRecord> payments, String caller) {
        if (hasFaults && random.nextInt(8) == 0) {
          return CompletableFuture.failedFuture(new WriterOverloadedException());
        }
        PaymentWriter.PreparedPayments prepared = writer.preparePayments(payments, null);
        return callWriter(() -> collectResults(writer.trySubmit(prepared).orElseThrow()));
      }

      @Override
      public CompletableFuture<FoundPayments> findPayments(List<String> keys) {
        return callWriter(
            () ->
                collectResults(
                        keys.stream()
                            .distinct()
                            .flatMap(
                                key ->
                                    writer
                                        .findPayment(key)
                                        .map(saved -> saved.thenApply(row -> Map.entry(key, row)))
                                        .stream())
                            .toList())
                    .thenCombine(
                        CompletableFuture.completedFuture(writer.getCutoffMs()),
                        (rows, cutoffMs) ->
                            new FoundPayments(
                                ImmutableMap.copyOf(rows), cutoffMs, Optional.empty())));
      }

      @Override
      public CompletableFuture<Void> proveOwnership() {
        return callWriter(writer::proveOwnership);
      }

      @Override
      public CompletableFuture<Void> checkOwnership() {
        return callWriter(writer::checkOwnership);
      }

      private <T> CompletableFuture<T> callWriter(Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> call =
            CompletableFuture.allOf()
                .thenComposeAsync(_ -> operation.get(), callee.executor)
                .copy();
        callee.calls.add(call);
        if (callee.host.isKilled || (hasFaults && random.nextInt(10) == 0)) {
          caller.host.addStep(
              () -> call.completeExceptionally(new IOException("connection reset")));
        }
        return caller.host.deliverResult(call);
      }

      private static <T> CompletableFuture<List<T>> collectResults(
          List<CompletableFuture<T>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
            .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
      }
    }
  }
}
