package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.json.Json;

class RunStatisticsTest {
  private RunStatistics statistics = new RunStatistics(0);

  @TempDir Path directory;

  @Test
  void quantilesMatchTheSortedLatencies() {
    long[] latenciesUs =
        new SplittableRandom(1).doubles(50_000, 5, 18).mapToLong(x -> (long) Math.exp(x)).toArray();
    for (int i = 0; i < latenciesUs.length; i++) {
      recordInstruction(statistics, i % 3, i * 1000L, i * 1000L + latenciesUs[i]);
    }
    Arrays.sort(latenciesUs);

    BenchResult.Latency latencyMs = createResult().latencyMs();
    assertThat(latencyMs.p50()).isCloseTo(latenciesUs[24_999] / 1e3, withinPercentage(0.1));
    assertThat(latencyMs.p99()).isCloseTo(latenciesUs[49_499] / 1e3, withinPercentage(0.1));
    assertThat(latencyMs.p999()).isCloseTo(latenciesUs[49_949] / 1e3, withinPercentage(0.1));
    assertThat(latencyMs.max()).isCloseTo(latenciesUs[49_999] / 1e3, withinPercentage(0.1));
  }

  @Test
  void anInstructionWithoutAReceiptIsInfinitelySlow() {
    for (int i = 0; i < 99; i++) {
      recordInstruction(statistics, 0, 0, 1000);
    }
    statistics.recordOffer(1, 10_000_000);
    statistics.recordUnanswered(10_000_000, 70_000_000);

    BenchResult result = createResult();
    assertThat(result.latencyMs()).isEqualTo(new BenchResult.Latency(1.0, 1.0, null, null));
    assertThat(result.worstWindowP99Ms()).isNull();
    assertThat(result.worstMemberP99Ms()).isNull();
    assertThat(result.maxCommitGapMs()).isEqualTo(60_000);
    assertThat(result.windows())
        .containsExactly(
            new BenchResult.Window(0, 99, 99, 1.0, 1.0),
            new BenchResult.Window(10, 1, 0, null, null));
    assertThat(result.isSuccessful()).isFalse();
  }

  @Test
  void theCommitGapEndsAtAnyReceiptAndExcludesIdleTime() {
    recordInstruction(statistics, 0, 1_000_000, 1_900_000);
    recordInstruction(statistics, 1, 1_100_000, 1_300_000);
    recordInstruction(statistics, 0, 10_800_000, 11_000_000);

    assertThat(createResult().maxCommitGapMs()).isEqualTo(600);
    assertThat(createResult().savedPerS()).isEqualTo(0.3);
  }

  /** Bug 75. */
  @Test
  void theRateIncludesTheBacklogOfTheWarmUp() {
    statistics = new RunStatistics(5);
    for (int second = 1; second < 15; second++) {
      recordInstruction(statistics, 0, 0, second * 1_000_000L - 1);
    }
    recordInstruction(statistics, 0, 5_000_000, 15_000_000);

    assertThat(createResult().savedPerS()).isEqualTo(1.0);
  }

  @Test
  void warmUpCountsOnlyIfItLosesAnInstruction() {
    statistics = new RunStatistics(5);
    recordInstruction(statistics, 0, 1_000_000, 4_900_000);
    recordInstruction(statistics, 0, 5_000_000, 5_001_000);
    recordInstruction(statistics, 0, 14_900_000, 14_902_000);

    BenchResult result = createResult();
    assertThat(result.latencyMs().max()).isEqualTo(2.0);
    assertThat(result.maxCommitGapMs()).isEqualTo(2);
    assertThat(result.windows()).containsExactly(new BenchResult.Window(5, 2, 2, 1.0, 2.0));
    assertThat(result.timeline())
        .containsExactly(
            new BenchResult.Window(5, 1, 1, 1.0, 1.0), new BenchResult.Window(14, 1, 1, 2.0, 2.0));
    assertThat(result.isSuccessful()).isTrue();
    statistics.recordUnanswered(2_000_000, 20_000_000);
    assertThat(createResult().isSuccessful()).isFalse();
  }

  @Test
  void mergedShardsEqualOneProcess() throws IOException {
    statistics = new RunStatistics(3);
    List<RunStatistics> shards = Stream.generate(() -> new RunStatistics(3)).limit(4).toList();
    SplittableRandom random = new SplittableRandom(1);
    for (long scheduledUs = 5000;
        scheduledUs < 35_000_000;
        scheduledUs += random.nextLong(50_000)) {
      int member = random.nextInt(3);
      long completedUs = scheduledUs + random.nextLong(2_000_000);
      recordInstruction(statistics, member, scheduledUs, completedUs);
      recordInstruction(shards.get(member), member, scheduledUs, completedUs);
    }
    List<Path> files = new ArrayList<>();
    for (int index = 3; index >= 0; index--) {
      files.add(writeShard(shards.get(index), index, 4, "run"));
    }

    assertThat(ShardMerger.mergeResults(files)).isEqualTo(createResult());
  }

  @Test
  void mergingKeepsThePresentShardsAndFailsWithTheNamesOfTheOthers() throws IOException {
    recordInstruction(statistics, 1, 0, 1000);
    Path emptyFile = Files.createFile(directory.resolve("failed.json"));

    BenchResult result =
        ShardMerger.mergeResults(List.of(emptyFile, writeShard(statistics, 1, 3, "run")));

    assertThat(result.savedCount()).isEqualTo(1);
    assertThat(result.missingShards()).containsExactly(0, 2);
    assertThat(result.isSuccessful()).isFalse();
  }

  @Test
  void mergingRejectsRepeatedAndForeignShards() throws IOException {
    Path first = writeShard(statistics, 0, 2, "run");
    Path foreign = writeShard(statistics, 1, 2, "other");
    Map.of(
            List.of(first, first), "both hold shard 0",
            List.of(first, foreign), "are from different runs")
        .forEach(
            (files, message) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> ShardMerger.mergeResults(files))
                    .withMessageContaining(message));
  }

  private Path writeShard(RunStatistics shard, int index, int count, String run)
      throws IOException {
    Path file = directory.resolve(run + index + ".json");
    Json.writeFile(
        file,
        shard.createResult(
            List.of(),
            List.of(),
            new BenchResult.ShardState(index, count, run, shard.createSnapshot())));
    return file;
  }

  private BenchResult createResult() {
    return statistics.createResult(List.of(), List.of(), null);
  }

  private static void recordInstruction(
      RunStatistics target, int member, long scheduledUs, long completedUs) {
    target.recordOffer(member, scheduledUs);
    target.recordSendLag(scheduledUs, scheduledUs + scheduledUs % 997);
    target.recordReceipt(member, scheduledUs, completedUs);
  }
}
