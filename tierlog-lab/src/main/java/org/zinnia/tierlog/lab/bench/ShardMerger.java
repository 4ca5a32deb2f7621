package org.zinnia.tierlog.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;

/**
 * Joins the results of all shards of a run into the result that one process would have reported.
 */
public final class ShardMerger {
  private ShardMerger() {}

  /**
   * Merges one result file per shard, in any order. The result names the missing shards. A
   * generator that failed leaves an empty file, which counts as missing.
   *
   * @throws IllegalArgumentException if a shard is repeated or from another run
   */
  public static BenchResult mergeResults(List<Path> files) throws IOException {
    List<RunStatistics.Snapshot> snapshots = new ArrayList<>();
    List<BenchResult.ResolvedFault> faults = new ArrayList<>();
    List<String> faultErrors = new ArrayList<>();
    Map<Integer, Path> filesByShard = new HashMap<>();
    BenchResult.ShardState first = null;
    for (Path file : files) {
      if (Files.size(file) == 0) {
        continue;
      }
      BenchResult result = Json.readFile(file, BenchResult.class);
      BenchResult.ShardState shard = result.shard();
      if (shard == null) {
        throw new IllegalArgumentException(file + " is not the output of bench --shard I/N --json");
      }
      first = first == null ? shard : first;
      Checks.checkArgument(
          shard.count() == first.count() && shard.run().equals(first.run()),
          "%s and %s are from different runs: %d shards of [%s], and %d shards of [%s]",
          String.valueOf(filesByShard.getOrDefault(first.index(), file)),
          file,
          first.count(),
          first.run(),
          shard.count(),
          shard.run());
      Path previous = filesByShard.put(shard.index(), file);
      Checks.checkArgument(
          previous == null,
          "%s and %s both hold shard %d",
          String.valueOf(previous),
          file,
          shard.index());
      snapshots.add(shard.statistics());
      faults.addAll(result.faults());
      faultErrors.addAll(result.faultErrors());
    }
    if (first == null) {
      throw new IllegalArgumentException("all of " + files + " are empty");
    }
    RunStatistics statistics = new RunStatistics(snapshots.getFirst().warmUpS());
    snapshots.forEach(statistics::addSnapshot);
    IntStream.range(0, first.count())
        .filter(index -> !filesByShard.containsKey(index))
        .forEach(statistics::recordMissingShard);
    faults.sort(Comparator.comparingLong(BenchResult.ResolvedFault::startUs));
    return statistics.createResult(faults, faultErrors, null);
  }
}
