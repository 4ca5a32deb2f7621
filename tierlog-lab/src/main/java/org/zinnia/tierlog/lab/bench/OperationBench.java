package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.LogPage;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.LabClients;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Times each operation of the SDK in a closed loop, and checks every answer against the receipts of
 * what it submitted. Member 0 writes, member 1 reads, and nothing else may submit meanwhile.
 */
public final class OperationBench {
  /** {@code perS} counts instructions; the latencies are those of single calls. */
  public record Timing(
      String operation,
      int callCount,
      double perS,
      @Nullable Double p50Ms,
      @Nullable Double maxMs) {}

  private static final List<Integer> LARGE_PAYLOAD_SIZES = List.of(2_500, 256_000);
  private static final int SUBMIT_BYTES_IN_FLIGHT = 32_000_000;
  private static final int CONCURRENT_LOOK_UPS = 64;
  private static final int LONG_RANGE_COUNT = 1_000;

  private final TierlogClient writer;
  private final TierlogClient reader;
  private final PayloadFactory payloads;
  private final int bulkBytes;
  private final int callCount;
  private final Consumer<String> progress;
  private final SplittableRandom random = new SplittableRandom();
  private final List<Timing> timings = new ArrayList<>();
  private long nextKey;

  private OperationBench(
      LabDirectory lab,
      LabClients clients,
      int bulkBytes,
      int callCount,
      Consumer<String> progress) {
    this.writer = clients.createClient(0);
    this.reader = clients.configureClient(1).setStreams(0, 0).connect().join();
    this.payloads =
        new PayloadFactory(
            lab.getGenesis().members().stream().map(Member::accountCount).toList(),
            BenchOptions.DEFAULT_ZIPF_EXPONENT,
            random.nextLong());
    this.bulkBytes = bulkBytes;
    this.callCount = callCount;
    this.progress = progress;
  }

  /**
   * Runs all operations.
   *
   * @param bulkMb how much to submit for each throughput figure
   * @param callCount how many sequential calls make each latency figure
   */
  public static List<Timing> runBench(
      LabDirectory lab, int bulkMb, int callCount, Consumer<String> progress) {
    Checks.checkRange("--bulk-mb", bulkMb, 1, 1000);
    Checks.checkRange("--calls", callCount, 1, 10_000);
    try (LabClients clients = LabClients.open(lab)) {
      return new OperationBench(lab, clients, bulkMb * 1_000_000, callCount, progress)
          .timeOperations();
    }
  }

  private List<Timing> timeOperations() {
    List<Receipt> receipts = timeSubmits(Load.DEFAULT_PAYLOAD_BYTES);
    LARGE_PAYLOAD_SIZES.forEach(this::timeSubmits);
    timeRanges(receipts);
    timeLookUps(receipts);
    timeRetries(receipts);
    timeFollowing();
    return timings;
  }

  /** Returns the receipts of the bulk submission, in order of submission. */
  private List<Receipt> timeSubmits(int payloadBytes) {
    List<Receipt> receipts =
        timeCalls(
            "submit " + payloadBytes + " B, 32 MB in flight",
            bulkBytes / payloadBytes,
            SUBMIT_BYTES_IN_FLIGHT / payloadBytes,
            1,
            _ -> submitInstruction(payloadBytes));
    timeSequentialCalls("submit " + payloadBytes + " B", _ -> submitInstruction(payloadBytes));
    return receipts;
  }

  private void timeRanges(List<Receipt> receipts) {
    LogEntry[] log = new LogEntry[receipts.size()];
    long firstIndex = receipts.stream().mapToLong(Receipt::getIndex).min().orElseThrow();
    receipts.forEach(receipt -> log[(int) (receipt.getIndex() - firstIndex)] = receipt.getEntry());
    Consumer<LogPage> checkPage =
        page ->
            page.entries().stream()
                .takeWhile(entry -> entry.index() - firstIndex < log.length)
                .forEach(entry -> checkEntry(entry, log[(int) (entry.index() - firstIndex)]));
    timeCalls(
        "catch up with a follower",
        1,
        1,
        log.length,
        _ ->
            followUntil(
                reader.follow(FeedCursor.createInCurrentTerm(firstIndex)),
                firstIndex + log.length - 1,
                checkPage));
    for (int count : List.of(1, LONG_RANGE_COUNT)) {
      timeCalls(
          "read a range of " + count,
          callCount,
          1,
          count,
          _ ->
              reader
                  .readRange(firstIndex + random.nextInt(log.length - count), count)
                  .thenAccept(checkPage));
    }
  }

  private void timeLookUps(List<Receipt> receipts) {
    IntFunction<CompletableFuture<Void>> lookUp =
        _ -> {
          Receipt expected = receipts.get(random.nextInt(receipts.size()));
          return reader
              .lookUp(expected.getId())
              .thenAccept(found -> checkEntry(found.orElseThrow().getEntry(), expected.getEntry()));
        };
    timeSequentialCalls("look up", lookUp);
    timeCalls(
        "look up, " + CONCURRENT_LOOK_UPS + " in flight",
        4 * CONCURRENT_LOOK_UPS * callCount,
        CONCURRENT_LOOK_UPS,
        1,
        lookUp);
    InstructionId absent = new InstructionId(0, 0, Limits.MAX_COUNTER);
    timeSequentialCalls(
        "look up an absent identifier",
        _ ->
            reader
                .lookUp(absent)
                .thenAccept(found -> Checks.checkState(found.isEmpty(), "%s was found", absent)));
  }

  /** Retries a tenth of the saved instructions, as a client does after a crash. */
  private void timeRetries(List<Receipt> receipts) {
    IntFunction<CompletableFuture<Void>> retry =
        position -> {
          Receipt expected = receipts.get(position);
          return writer
              .retry(expected.getRetryToken(), expected.getInstruction())
              .thenAccept(receipt -> checkEntry(receipt.getEntry(), expected.getEntry()));
        };
    timeSequentialCalls(
        "retry a saved instruction", _ -> retry.apply(random.nextInt(receipts.size())));
    int count = receipts.size() / 10;
    // Without the gaps, each bundle would equal its original, which needs no look-up.
    timeCalls(
        "retry saved instructions, all in flight", count, count, 1, i -> retry.apply(i + i / 100));
  }

  private void timeFollowing() {
    timeSequentialCalls(
        "submit, until another member's follower has it",
        _ -> {
          long index = writer.getFloor();
          return followUntil(reader.follow(FeedCursor.createInCurrentTerm(index)), index, _ -> {})
              .thenCombine(submitInstruction(Load.DEFAULT_PAYLOAD_BYTES), (_, receipt) -> receipt);
        });
  }

  private CompletableFuture<Receipt> submitInstruction(int payloadBytes) {
    Bytes payload = payloads.createPayload(new TraceRow(0, 0, payloadBytes, nextKey++));
    return writer.submit(payload.markForLedger()).receipt();
  }

  /** Closes the follower once it has passed {@code lastIndex}. */
  private static CompletableFuture<Void> followUntil(
      LogFollower follower, long lastIndex, Consumer<LogPage> checkPage) {
    return follower
        .readNextPage()
        .thenCompose(
            page -> {
              checkPage.accept(page);
              if (page.entries().isEmpty() || page.entries().getLast().index() < lastIndex) {
                return followUntil(follower, lastIndex, checkPage);
              }
              follower.close();
              return CompletableFuture.allOf();
            });
  }

  private static void checkEntry(LogEntry actual, LogEntry expected) {
    Checks.checkState(
        actual.equals(expected),
        "the answer for index %d differs from its receipt",
        expected.index());
  }

  private <T> void timeSequentialCalls(String operation, IntFunction<CompletableFuture<T>> call) {
    timeCalls(operation, callCount, 1, 1, call);
  }

  private <T> List<T> timeCalls(
      String operation,
      int count,
      int maxInFlight,
      int instructionsPerCall,
      IntFunction<CompletableFuture<T>> call) {
    progress.accept(operation);
    LatencyHistogram latencies = new LatencyHistogram();
    Semaphore permits = new Semaphore(maxInFlight);
    List<CompletableFuture<T>> calls = new ArrayList<>();
    long startNs = System.nanoTime();
    for (int i = 0; i < count; i++) {
      permits.acquireUninterruptibly();
      long callStartNs = System.nanoTime();
      calls.add(
          call.apply(i)
              .whenComplete(
                  (_, _) -> {
                    synchronized (latencies) {
                      latencies.recordOffer();
                      latencies.recordLatency((System.nanoTime() - callStartNs) / 1000);
                    }
                    permits.release();
                  }));
    }
    List<T> results = calls.stream().map(CompletableFuture::join).toList();
    timings.add(
        new Timing(
            operation,
            count,
            1e9 * count * instructionsPerCall / (System.nanoTime() - startNs),
            latencies.computeQuantileMs(LatencyHistogram.P50),
            latencies.computeQuantileMs(LatencyHistogram.MAX)));
    return results;
  }
}
