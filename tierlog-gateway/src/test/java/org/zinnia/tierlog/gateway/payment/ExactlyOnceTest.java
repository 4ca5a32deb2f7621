package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.LogEntry;

/**
 * Seeded runs in which gateway processes are killed, also while they start; keep running beside
 * their successors; and start from an empty or old disk, while a lying replica orders any bundle
 * that was ever signed at any time that the sequencing rules allow.
 */
class ExactlyOnceTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 350);
  private static final int STEP_COUNT = 300;

  @Test
  void savesEachKeyOnce() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new Run(seed).runAndCheck();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  private record Request(Payment payment, CompletableFuture<SubmitResult> result) {}

  private static final class Run {
    private final Random random;
    private final StreamSet streams;
    private final Duration retention;
    private final ModelLog log = new ModelLog();
    private final List<ModelProcess> running = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private final Map<Integer, String> keysByNumber = new HashMap<>();
    private MemoryKeyTable disk = new MemoryKeyTable();
    private int keyCount = 1;
    private int startDepth;

    Run(int seed) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      streams = new StreamSet(ModelLog.MEMBER, 256, random.nextInt(1, 4), random.nextInt(2, 8));
      retention = Duration.ofMillis(random.nextBoolean() ? random.nextInt(5, 80) : 100_000);
    }

    void runAndCheck() {
      for (int step = 0; step < STEP_COUNT; step++) {
        runStep();
      }
      ModelProcess last = new ModelProcess(log, copyDisk(), random);
      last.start(streams, retention);
      int firstFinalRequest = requests.size();
      submitPayments(last, IntStream.range(0, keyCount).mapToObj(this::choosePayment).toList());
      last.drainSubmissions();
      while (!log.findOrderableBundles().isEmpty()) {
        orderAnyBundle();
      }
      assertThat(requests.subList(firstFinalRequest, requests.size()))
          .as("requests to the last process")
          .hasSize(keyCount)
          .allMatch(request -> request.result().isDone());
      assertThat(last.writer.getTermination()).isNotDone();
      assertThat(log.listPaidKeys()).doesNotHaveDuplicates();
      requests.forEach(this::checkResult);
    }

    private void runStep() {
      log.timeMs += random.nextInt(40) == 0 ? random.nextInt(40) : random.nextInt(2);
      int choice = random.nextInt(100);
      if (running.isEmpty() || choice < 6) {
        startProcess();
        return;
      }
      ModelProcess process = random.nextBoolean() ? running.getLast() : chooseAny(running);
      if (choice < 8) {
        running.remove(process);
      } else if (choice < 10) {
        process.writer.stopAfterDrain();
      } else if (choice < 13) {
        process.writer.runMaintenance();
      } else if (choice < 17) {
        orderForeignCopy();
      } else if (choice < 45) {
        submitPayments(process, choosePayments());
        process.writer.sendPayments();
      } else if (choice < 75) {
        orderAnyBundle();
      } else {
        process.deliverResults(0.7);
        process.writer.sendPayments();
      }
      running.removeIf(other -> other.writer.getTermination().isDone());
    }

    private void startProcess() {
      if (startDepth == 2) {
        return;
      }
      ModelProcess process = new ModelProcess(log, copyDisk(), random);
      process.onStartBundleSigned =
          () -> {
            for (int count = random.nextInt(6); count > 0; count--) {
              runStep();
            }
            process.isKilled = random.nextInt(12) == 0;
          };
      startDepth++;
      try {
        process.start(streams, retention);
        running.add(process);
        disk = process.table;
      } catch (CompletionException e) {
        assertThat(e.getCause())
            .isInstanceOfAny(ModelProcess.KilledException.class, FencedException.class);
      }
      startDepth--;
    }

    private MemoryKeyTable copyDisk() {
      int updateCount = disk.getUpdateCount();
      return disk.copyPrefix(
          chooseAny(List.of(0, random.nextInt(updateCount + 1), updateCount, updateCount)));
    }

    private void orderAnyBundle() {
      List<ModelLog.SignedBundle> bundles = log.findOrderableBundles();
      if (!bundles.isEmpty()) {
        log.orderBundle(chooseAny(bundles));
      }
    }

    /** Another member's gateway uses the same keys and stream numbers. */
    private void orderForeignCopy() {
      int stream = chooseAny(streams.getStreams());
      log.orderForeignInstruction(
          streams.createId(stream, log.getStream(stream).size()),
          GatewayRecord.encodePayment(choosePayment(keyCount), log.timeMs));
    }

    /** Returns new payments, retries of recent ones, and sometimes a retry of any. */
    private List<Payment> choosePayments() {
      return IntStream.range(0, random.nextInt(1, 5))
          .map(
              _ ->
                  switch (random.nextInt(5)) {
                    case 0, 1 -> keyCount++;
                    case 2, 3 -> keyCount - 1 - random.nextInt(Math.min(keyCount, 12));
                    default -> random.nextInt(keyCount);
                  })
          .mapToObj(this::choosePayment)
          .toList();
    }

    private Payment choosePayment(int keyNumber) {
      return createPayment(
          keysByNumber.computeIfAbsent(keyNumber, _ -> Payments.createKey(log.timeMs, keyNumber)),
          random.nextInt(10) == 0 ? 2 : 1);
    }

    /** Results arrive between the request thread's look-up and the writer's turn. */
    private void submitPayments(ModelProcess process, List<Payment> payments) {
      PaymentWriter.PreparedPayments prepared = process.writer.preparePayments(payments, null);
      process.deliverResults(0.3);
      try {
        var results = process.writer.trySubmit(prepared).orElseThrow();
        for (int i = 0; i < payments.size(); i++) {
          requests.add(new Request(payments.get(i), results.get(i)));
        }
      } catch (IllegalStateException e) {
        assertThat(e).hasMessage("the gateway is stopping");
      }
    }

    private void checkResult(Request request) {
      if (request.result().state() != Future.State.SUCCESS) {
        return;
      }
      SubmitResult result = request.result().join();
      if (result.status() == SubmitResult.Status.OUTCOME_UNKNOWN) {
        assertThat(log.hasCutoffAbove(result.idempotencyKey())).as("cutoff of %s", result).isTrue();
        return;
      }
      LogEntry entry = log.entries.get((int) result.index());
      Payment logged = Payments.readRecord(entry).orElseThrow().payment();
      assertThat(entry.id()).isEqualTo(result.id());
      assertThat(entry.id().member()).isEqualTo(ModelLog.MEMBER);
      assertThat(logged).as("payment at the reported index").isNotNull();
      assertThat(logged.idempotencyKey()).isEqualTo(request.payment().idempotencyKey());
      assertThat(result.status() == SubmitResult.Status.CONFLICT)
          .as("whether %s is a conflict", result)
          .isEqualTo(!logged.equals(request.payment()));
    }

    private <T> T chooseAny(List<T> values) {
      return values.get(random.nextInt(values.size()));
    }
  }
}
