package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.bench.Bench;
import org.zinnia.tierlog.lab.bench.BenchOptions;
import org.zinnia.tierlog.lab.bench.BenchResult;
import org.zinnia.tierlog.lab.bench.Load;
import org.zinnia.tierlog.lab.bench.Shard;
import org.zinnia.tierlog.lab.bench.ShardMerger;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.protocol.Checks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog bench} and {@code tierlog bench merge}. */
@Command(
    name = "bench",
    description = "Send open-loop load to a lab through the SDK, and verify every receipt.",
    customSynopsis = {
      "tierlog bench --lab DIR --rate R --duration-s T [OPTIONS]",
      "   or: tierlog bench --lab DIR --trace FILE [OPTIONS]",
      "   or: tierlog bench merge FILE... [--json]",
      "   or: tierlog bench stages --lab DIR [--json]",
      "   or: tierlog bench operations --lab DIR [OPTIONS]",
      "   or: tierlog bench report FILE... --output-directory DIR",
      "   or: tierlog bench stress [PREFIX...] [OPTIONS]",
      "   or: tierlog bench ingest [OPTIONS]"
    },
    sortOptions = false,
    subcommands = {
      BenchCommand.Merge.class,
      BenchReportCommand.class,
      BenchIngestCommand.class,
      BenchOperationsCommand.class,
      BenchStagesCommand.class,
      BenchStressCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  /** Catches a time in milliseconds, for which the run would wait for millennia. */
  private static final long MAX_START_DELAY_S = 24 * 3600;

  @Option(names = "--lab", paramLabel = "DIR", description = "The directory of a running lab.")
  @Nullable Path labDirectory;

  @Option(names = "--rate", paramLabel = "R", description = "Poisson arrivals per second.")
  @Nullable Double ratePerS;

  @Option(
      names = "--busy-rate",
      paramLabel = "R",
      description = "Arrivals per second of member 0. --rate is then that of the other members.")
  double busyRatePerS;

  @Option(names = "--duration-s", paramLabel = "T", description = "How long to send at --rate.")
  @Nullable Double durationS;

  @Option(
      names = "--warm-up-s",
      paramLabel = "W",
      description =
          "Leave the first W seconds out of the result. At --rate they precede --duration-s.")
  int warmUpS;

  @Option(
      names = "--payload-bytes",
      paramLabel = "B",
      description = "Instruction size at --rate (default: " + Load.DEFAULT_PAYLOAD_BYTES + ").")
  @Nullable Integer payloadBytes;

  @Option(
      names = "--pacs008",
      description = "At --rate, attach a new pacs.008 to each transfer, compressed and encrypted.")
  boolean isPacs008;

  @Option(
      names = "--zipf",
      paramLabel = "Z",
      description = "Skew of members and payees; 0 is uniform (default: ${DEFAULT-VALUE}).")
  double zipfExponent = BenchOptions.DEFAULT_ZIPF_EXPONENT;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Replay a CSV file with the header offset_us,member,payload_bytes,key.")
  @Nullable Path traceFile;

  @Option(names = "--fifo", description = "Each member writes one stream, which keeps its order.")
  boolean isFifo;

  @Option(
      names = "--wait-outcome",
      description = "After each receipt, also verify the certified outcome.")
  boolean waitsForOutcomes;

  @Option(names = "--faults", paramLabel = "FILE", description = "Apply a JSON fault schedule.")
  @Nullable Path faultsFile;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description = "Clients that follow the log (default: ${DEFAULT-VALUE}).")
  int readerCount;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Record every operation, for 'check history'.")
  @Nullable Path historyFile;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seeds arrivals and payloads (default: ${DEFAULT-VALUE}).")
  long seed = BenchOptions.DEFAULT_SEED;

  @Option(
      names = "--drain-s",
      paramLabel = "T",
      description = "How long to wait for receipts after the last row (default: ${DEFAULT-VALUE}).")
  double drainS = BenchOptions.DEFAULT_DRAIN_S;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Send only for the members m with m mod N = I.")
  @Nullable String shard;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Start at this time, in Unix seconds. A late generator joins the run.")
  @Nullable Double startAtS;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (labDirectory == null) {
      throw new IllegalArgumentException("--lab is required");
    }
    BenchOptions options =
        new BenchOptions(
            createLoad(),
            warmUpS,
            zipfExponent,
            seed,
            isFifo,
            waitsForOutcomes,
            faultsFile == null ? FaultSchedule.EMPTY : FaultSchedule.readFile(faultsFile),
            readerCount,
            drainS,
            historyFile,
            shard == null ? null : Shard.parse(shard),
            startAtS == null ? null : parseStartTime(startAtS));
    return printResult(
        output, Bench.runBench(LabDirectory.open(labDirectory), options, output::printProgress));
  }

  private Load createLoad() {
    if (traceFile != null) {
      Checks.checkArgument(
          ratePerS == null
              && busyRatePerS == 0
              && durationS == null
              && payloadBytes == null
              && !isPacs008,
          "--trace cannot be combined with --rate, --busy-rate, --duration-s,"
              + " --payload-bytes or --pacs008");
      return new Load.Trace(traceFile);
    }
    if (ratePerS == null || durationS == null) {
      throw new IllegalArgumentException("give either --rate and --duration-s, or --trace");
    }
    Checks.checkArgument(
        payloadBytes == null || !isPacs008, "give --payload-bytes or --pacs008, not both");
    return new Load.Rate(
        ratePerS,
        busyRatePerS,
        durationS,
        Objects.requireNonNullElse(payloadBytes, Load.DEFAULT_PAYLOAD_BYTES),
        isPacs008);
  }

  private static Instant parseStartTime(double unixS) {
    Checks.checkArgument(
        unixS <= Instant.now().getEpochSecond() + MAX_START_DELAY_S,
        "--start-at is %.0f, expected Unix seconds at most a day ahead",
        unixS);
    return Instant.ofEpochMilli(Math.round(unixS * 1000));
  }

  private static int printResult(Output output, BenchResult result) {
    output.printResult(result, () -> BenchSummary.formatResult(result));
    long unansweredCount =
        result.offeredCount() - result.savedCount() + result.unansweredWarmUpCount();
    if (unansweredCount > 0) {
      output.printProgress("tierlog: " + unansweredCount + " instructions got no receipt");
    }
    if (unansweredCount == 0 && result.lacksOutcomes()) {
      output.printProgress("tierlog: some instructions got a receipt, but no outcome");
    }
    if (result.skippedCount() > 0) {
      output.printProgress(
          "tierlog: "
              + result.skippedCount()
              + " rows were not sent, because a generator was late");
    }
    if (!result.missingShards().isEmpty()) {
      output.printProgress("tierlog: the result lacks the shards " + result.missingShards());
    }
    if (result.inconsistentRetryCount() > 0) {
      output.printProgress(
          "tierlog: " + result.inconsistentRetryCount() + " retries got another index");
    }
    result.faultErrors().forEach(error -> output.printProgress("tierlog: " + error));
    return result.isSuccessful() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  @Command(name = "merge", description = "Join the JSON results of all shards of a run.")
  static final class Merge implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "One result per shard.")
    List<Path> files = new ArrayList<>();

    @Mixin Output output = new Output();

    @Override
    public Integer call() throws IOException {
      return printResult(output, ShardMerger.mergeResults(files));
    }
  }
}
