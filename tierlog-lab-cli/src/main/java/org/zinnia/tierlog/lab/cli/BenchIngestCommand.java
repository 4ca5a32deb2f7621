package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.bench.BenchOptions;
import org.zinnia.tierlog.lab.bench.Load;
import org.zinnia.tierlog.lab.ingest.IngestBench;
import org.zinnia.tierlog.lab.ingest.IngestOptions;
import org.zinnia.tierlog.lab.ingest.IngestResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog bench ingest}. */
@Command(
    name = "ingest",
    description = "Measure one replica process, fed by a scripted rest of the cluster.",
    sortOptions = false,
    showDefaultValues = true)
final class BenchIngestCommand implements Callable<Integer> {
  /** Threads that cost less than this are left out of the text form. */
  private static final double MIN_PRINTED_CPU_US = 0.005;

  @Option(names = "--cores", paramLabel = "C", description = "Cores that the replica runs on.")
  int coreCount = 4;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Instructions per second. Without it, as many as the replica takes.")
  @Nullable Integer ratePerS;

  @Option(names = "--warm-up-s", paramLabel = "T", description = "Load before the measurement.")
  double warmUpS = 10;

  @Option(names = "--duration-s", paramLabel = "T", description = "Length of the measurement.")
  double durationS = 20;

  @Option(names = "--members", paramLabel = "N", description = "Size of the scripted cluster.")
  int memberCount = 300;

  @Option(names = "--accounts", paramLabel = "N", description = "Ledger accounts in all.")
  int accountCount = 1_000_000;

  @Option(
      names = "--bundle-instructions",
      paramLabel = "N",
      description = "Instructions under one client signature.")
  int bundleInstructions = 100;

  @Option(names = "--payload-bytes", paramLabel = "B", description = "Instruction size.")
  int payloadBytes = Load.DEFAULT_PAYLOAD_BYTES;

  @Option(
      names = "--zipf",
      paramLabel = "Z",
      description = "Skew of members and payees; 0 is uniform.")
  double zipfExponent = BenchOptions.DEFAULT_ZIPF_EXPONENT;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "An existing directory on the disk to measure. The run deletes its data.")
  Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--archive-dir",
      paramLabel = "DIR",
      description = "Archive all but 4 segments to this existing directory, which is not deleted.")
  @Nullable Path archiveDirectory;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Repeatable; overrides the lab's options for the replica's JVM.")
  List<String> jvmOptions = new ArrayList<>();

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    IngestOptions options =
        new IngestOptions(
            directory,
            archiveDirectory,
            coreCount,
            ratePerS,
            warmUpS,
            durationS,
            memberCount,
            accountCount,
            bundleInstructions,
            payloadBytes,
            zipfExponent,
            jvmOptions);
    IngestResult result = IngestBench.runBench(options, output::printProgress);
    output.printResult(result, () -> formatResult(result));
    return ExitCodes.SUCCESS;
  }

  private static String formatResult(IngestResult result) {
    String threads =
        result.threadCpuUsPerInstruction().entrySet().stream()
            .filter(thread -> thread.getValue() >= MIN_PRINTED_CPU_US)
            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
            .map(
                thread -> String.format(Locale.ROOT, "%s %.2f", thread.getKey(), thread.getValue()))
            .collect(Collectors.joining(", "));
    return String.format(
        Locale.ROOT,
        """
        ingested    %,d instructions in %,d blocks, %,.0f/s
        relayed     %,.0f bytes per instruction
        CPU         %.2f cores, %.2f us per instruction
        threads     %s
        live heap   %,.1f MB before, %,.1f MB after
        """,
        result.instructionCount(),
        result.blockCount(),
        result.instructionsPerS(),
        result.relayedBytesPerInstruction(),
        result.usedCores(),
        result.cpuUsPerInstruction(),
        threads,
        result.heapBeforeBytes() / 1e6,
        result.heapAfterBytes() / 1e6);
  }
}
