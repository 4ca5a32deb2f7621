package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.lab.history.CheckReport;
import org.zinnia.tierlog.lab.history.HistoryChecker;
import org.zinnia.tierlog.lab.history.HistoryWriter;
import org.zinnia.tierlog.lab.history.LogSource;
import org.zinnia.tierlog.lab.history.Promise;
import org.zinnia.tierlog.lab.stage.TraceFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

@Isolated
class SenderTest {
  private static final long LONG_DRAIN_US = 60_000_000;

  private final InMemoryLog log = new InMemoryLog();
  private PayloadSource payloads = new PayloadFactory(List.of(9, 9, 9, 9), 1.2, 1);

  @TempDir Path directory;
  private OutcomeSource outcomes;
  private long latenessNs;

  @Test
  void aRepeatedKeyIsARetryOfTheSameInstruction() throws Exception {
    BenchResult result =
        sendTrace(LONG_DRAIN_US, "0,1,200,7", "1,2,200,7", "2,1,200,7", "3,1,300,7");

    assertThat(result.offeredCount()).isEqualTo(2);
    assertThat(result.retryCount()).isEqualTo(2);
    assertThat(result.isSuccessful()).isTrue();
    assertThat(Files.readAllLines(getHistoryFile())).hasSize(4);
    assertThat(checkHistory().violationCounts()).containsEntry(Promise.P1, 0L);
  }

  @Test
  void aRandomizedPayloadIsTheSameInItsRetryAndInTheHistory() throws Exception {
    payloads =
        new PayloadSource() {
          @Override
          public Bytes createPayload(TraceRow row) {
            return Bytes.encodeUtf8(UUID.randomUUID().toString());
          }

          @Override
          public boolean isDeterministic() {
            return false;
          }
        };

    assertThat(sendTrace(LONG_DRAIN_US, "0,1,200,7", "2,1,200,7").isSuccessful()).isTrue();
    assertThat(checkHistory().violationCounts()).containsEntry(Promise.P1, 0L);
  }

  @Test
  void prefetchingChangesNoPayloadOfAShardWithABacklog() throws Exception {
    Supplier<Workload> workload =
        () -> new PoissonWorkload(4, new Load.Rate(20_000, 0, 0.05, 200, false), 0, 1.2, 1);
    Shard shard = new Shard(0, 2);
    sendRows(workload.get(), shard, LONG_DRAIN_US);
    List<Hash> expectedHashes = log.entries.stream().map(LogSource.Entry::payloadHash).toList();
    log.entries.clear();

    log.remainingRefusals = 3;
    payloads = new PrefetchedPayloads(payloads, workload.get(), shard);
    sendRows(workload.get(), shard, LONG_DRAIN_US);

    assertThat(log.entries)
        .map(LogSource.Entry::payloadHash)
        .hasSizeGreaterThan(512)
        .containsExactlyInAnyOrderElementsOf(expectedHashes);
  }

  @Test
  void aRetryWithAnotherIndexFailsTheRun() throws Exception {
    log.retryIndexError = 1;
    BenchResult result = sendTrace(LONG_DRAIN_US, "0,1,200,7", "2,1,200,7");

    assertThat(result.inconsistentRetryCount()).isEqualTo(1);
    assertThat(result.isSuccessful()).isFalse();
  }

  @Test
  void refusalsDelayOnlyTheirMemberAndKeepItsOrderAndClock() throws Exception {
    log.remainingRefusals = 10;
    BenchResult result =
        sendTrace(LONG_DRAIN_US, "0,0,200,1", "0,0,201,2", "0,0,200,1", "0,1,202,1");

    assertThat(result.isSuccessful()).isTrue();
    assertThat(log.payloadSizes).containsExactly(202, 200, 201);
    // Nine backlog passes at least 5 ms apart are a lower bound on any machine.
    assertThat(result.latencyMs().max()).isGreaterThanOrEqualTo(45);
  }

  @Test
  void aRowThatIsNeverAcceptedIsInTheResultAndTheHistory() throws Exception {
    log.remainingRefusals = Integer.MAX_VALUE;
    BenchResult result = sendTrace(20_000, "0,0,200,1", "0,1,200,1");

    assertThat(result.offeredCount()).isEqualTo(2);
    assertThat(result.savedCount()).isEqualTo(1);
    assertThat(checkHistory().violations())
        .anyMatch(violation -> violation.message().contains("member 0, key 1 got no receipt"));
  }

  @Test
  void shardsTogetherSendWhatOneProcessSends() throws Exception {
    sendRows(
        new PoissonWorkload(4, new Load.Rate(10_000, 0, 0.05, 200, false), 0, 1.2, 1),
        Shard.WHOLE,
        LONG_DRAIN_US);
    List<Hash> expectedHashes = log.entries.stream().map(LogSource.Entry::payloadHash).toList();
    log.entries.clear();
    for (int index = 0; index < 3; index++) {
      sendRows(
          new PoissonWorkload(4, new Load.Rate(10_000, 0, 0.05, 200, false), 0, 1.2, 1),
          new Shard(index, 3),
          LONG_DRAIN_US);
    }

    assertThat(log.entries)
        .map(LogSource.Entry::payloadHash)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedHashes);
  }

  @Test
  void waitsForEachOutcomeAndTimesItFromTheScheduledTime() throws Exception {
    List<Long> requestedIndexes = new ArrayList<>();
    outcomes =
        (_, indexes) -> {
          requestedIndexes.addAll(indexes);
          return new CompletableFuture<Boolean>()
              .completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
        };

    BenchResult result = sendTrace(60_000_000, "0,0,400,1", "0,1,400,1", "10,0,400,1");

    assertThat(requestedIndexes).containsExactlyInAnyOrder(0L, 1L);
    assertThat(result.outcomeLatencyMs().p50()).isGreaterThanOrEqualTo(100);
    assertThat(result.isSuccessful()).isTrue();
  }

  @Test
  void aMissingOutcomeFailsTheRun() throws Exception {
    outcomes = (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("timeout"));

    BenchResult result = sendTrace(60_000_000, "0,0,400,1");

    assertThat(result.savedCount()).isEqualTo(1);
    assertThat(result.outcomeLatencyMs().p50()).isNull();
    assertThat(result.isSuccessful()).isFalse();
  }

  @Test
  void aLateGeneratorSkipsTheOverdueRowsAndSendsTheRest() throws Exception {
    latenessNs = 60_000_000_000L;

    BenchResult result = sendTrace(60_000_000, "0,0,400,1", "59000000,1,400,1", "65000000,0,400,1");

    assertThat(result.skippedCount()).isEqualTo(2);
    assertThat(result.savedCount()).isEqualTo(1);
    assertThat(result.isSuccessful()).isFalse();
  }

  private BenchResult sendTrace(long drainUs, String... rows) throws Exception {
    Path trace =
        Files.writeString(
            directory.resolve("trace.csv"),
            "offset_us,member,payload_bytes,key\n" + String.join("\n", rows));
    return sendRows(new TraceWorkload(trace, 4), Shard.WHOLE, drainUs);
  }

  private BenchResult sendRows(Workload workload, Shard shard, long drainUs) throws Exception {
    RunClock clock = new RunClock(System.nanoTime() - latenessNs);
    try (workload;
        HistoryWriter history = new HistoryWriter(getHistoryFile());
        Recorder recorder =
            new Recorder(
                clock,
                0,
                payloads,
                outcomes,
                history,
                TraceFile.createForBench(directory, 0),
                _ -> {})) {
      Sender sender = new Sender(log, payloads, clock, recorder);
      if (latenessNs > 0) {
        sender.skipOverdueRows();
      }
      sender.sendRows(workload, shard, drainUs);
      return recorder.finishRun().createResult(List.of(), List.of(), null);
    }
  }

  private CheckReport checkHistory() throws Exception {
    return HistoryChecker.checkHistory(
        getHistoryFile(),
        List.of(List.of(0, 1, 2, 3)),
        (_, consumer) -> {
          log.entries.forEach(consumer);
          return List.of();
        });
  }

  private Path getHistoryFile() {
    return directory.resolve("history.jsonl");
  }

  /** Saves each instruction at once. It refuses member 0 a given number of times. */
  private static final class InMemoryLog implements LoadTarget {
    final List<LogSource.Entry> entries = new ArrayList<>();
    final List<Integer> payloadSizes = new ArrayList<>();
    final long[] nextSequences = new long[4];
    int remainingRefusals;
    long retryIndexError;

    @Override
    public Accepted submitInstruction(int member, Bytes payload) {
      if (member == 0 && remainingRefusals-- > 0) {
        return null;
      }
      InstructionId id = new InstructionId(member, 0, nextSequences[member]++);
      entries.add(new LogSource.Entry(entries.size(), id, Hash.compute(payload)));
      payloadSizes.add(payload.getLength());
      return new Accepted(
          new RetryToken(id, 0), CompletableFuture.completedFuture(entries.getLast().index()));
    }

    @Override
    public Accepted retryInstruction(RetryToken token, Bytes payload) {
      LogSource.Entry entry =
          entries.stream().filter(saved -> saved.id().equals(token.id())).findFirst().orElseThrow();
      assertThat(Hash.compute(payload)).isEqualTo(entry.payloadHash());
      return new Accepted(
          token, CompletableFuture.completedFuture(entry.index() + retryIndexError));
    }
  }
}
