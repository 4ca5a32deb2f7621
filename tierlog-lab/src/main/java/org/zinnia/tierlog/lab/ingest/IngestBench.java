package org.zinnia.tierlog.lab.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.cluster.MeasuredProcess;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.SingleReplicaLauncher;
import org.zinnia.tierlog.lab.cluster.TemporaryLab;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Crypto;

/**
 * Measures how many instructions one replica process receives, verifies, stores, relays, sequences
 * and executes. An instruction counts once the replica has voted for its block.
 */
public final class IngestBench {
  /** A round is sent once the replica has voted for the block this far below the round's own. */
  private static final int PIPELINE_BLOCKS = 2;

  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  /** The script has no epoch boundary. */
  private static final int EPOCH_S = Integer.MAX_VALUE;

  private final IngestOptions options;
  private final RoundSource rounds;
  private final ScriptedPeers peers;
  private Checkpoint lastSent = Checkpoint.GENESIS;

  private IngestBench(IngestOptions options, RoundSource rounds, ScriptedPeers peers) {
    this.options = options;
    this.rounds = rounds;
    this.peers = peers;
  }

  /** Runs the benchmark in a temporary lab, and deletes that afterwards. */
  public static IngestResult runBench(IngestOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (TemporaryLab temporary = new TemporaryLab(options.directory(), "tierlog-ingest-")) {
      return runInLab(
          LabCreator.createLab(temporary.getRoot(), createLabOptions(options)), options, progress);
    }
  }

  static LabOptions createLabOptions(IngestOptions options) {
    return new LabOptions(
        options.memberCount(),
        null,
        null,
        false,
        null,
        EPOCH_S,
        null,
        null,
        Math.ceilDiv(options.accountCount(), options.memberCount()),
        (double) options.coreCount(),
        null,
        List.of(),
        null);
  }

  private static IngestResult runInLab(
      LabDirectory lab, IngestOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    Epoch epoch = Epoch.createFirst(lab.getGenesis(), Crypto.createNative());
    int member = ScriptedPeers.selectFollower(epoch);
    ScriptedLog log = new ScriptedLog(lab, epoch, member);
    MeasuredProcess script = new MeasuredProcess(ProcessId.findCurrentProcess());
    List<Integer> cpus = script.readAllowedCpus();
    try (RoundSource rounds = new RoundSource(lab, epoch, options, log);
        ScriptedPeers peers = new ScriptedPeers(lab, epoch, member, log)) {
      MeasuredProcess replica =
          new MeasuredProcess(
              SingleReplicaLauncher.startReplica(
                  lab,
                  member,
                  options.coreCount(),
                  options.jvmOptions(),
                  options.archiveDirectory()));
      int scriptCpuCount = cpus.size() - options.coreCount();
      replica.pinThreads(cpus.subList(scriptCpuCount, cpus.size()));
      script.pinThreads(scriptCpuCount == 0 ? cpus : cpus.subList(0, scriptCpuCount));
      IngestBench bench = new IngestBench(options, rounds, peers);
      bench.sendUntilVoting(epoch.getParameters().blockIntervalMs());
      progress.accept("warming up for %s s".formatted(options.warmUpS()));
      bench.sendRounds(options.warmUpS());
      progress.accept("measuring for %s s".formatted(options.durationS()));
      return bench.measureReplica(replica);
    } catch (IllegalStateException e) {
      Path replicaLog = lab.getReplica(member).getLogFile();
      Files.readAllLines(replicaLog).forEach(line -> progress.accept("replica: " + line));
      throw e;
    } finally {
      script.pinThreads(cpus);
    }
  }

  /** A replica votes only after its recovery nonces commit, so until then a timer sets the pace. */
  private void sendUntilVoting(int intervalMs) throws InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!peers.isReplicaVoting()) {
      Checks.checkState(
          System.nanoTime() - deadlineNs < 0,
          "the replica did not vote within %d s",
          START_TIMEOUT.toSeconds());
      sendRound(rounds.takeRound(false));
      Thread.sleep(intervalMs);
    }
  }

  /** Sends for {@code durationS}, and returns once the replica has voted for the last block. */
  private void sendRounds(double durationS) throws InterruptedException {
    Integer ratePerS = options.ratePerS();
    long instructionsPerRound = (long) rounds.getBundlesPerRound() * options.bundleInstructions();
    long intervalNs = ratePerS == null ? 0 : instructionsPerRound * 1_000_000_000 / ratePerS;
    long startNs = System.nanoTime();
    for (long count = 1; System.nanoTime() - startNs < durationS * 1e9; count++) {
      ScriptedLog.Round round = rounds.takeRound(true);
      peers.waitForVote(round.block().getHeight() - PIPELINE_BLOCKS);
      sendRound(round);
      TimeUnit.NANOSECONDS.sleep(startNs + count * intervalNs - System.nanoTime());
    }
    peers.waitForVote(lastSent.height());
  }

  private void sendRound(ScriptedLog.Round round) {
    peers.sendRound(round);
    lastSent = round.block().getBlock().checkpoint();
  }

  private IngestResult measureReplica(MeasuredProcess replica)
      throws IOException, InterruptedException {
    long heapBeforeBytes = replica.measureLiveHeapBytes();
    Checkpoint first = lastSent;
    long startRelayedBytes = peers.getRelayedByteCount();
    Map<String, Long> threadStartNs = replica.readThreadCpuNs();
    Duration startCpuTime = replica.readCpuTime();
    long startNs = System.nanoTime();
    sendRounds(options.durationS());
    double elapsedNs = System.nanoTime() - startNs;
    double cpuNs = replica.readCpuTime().minus(startCpuTime).toNanos();
    long instructionCount = lastSent.logSize() - first.logSize();
    Checks.checkArgument(
        instructionCount > 0, "no instruction was ordered; raise --duration-s or --rate");
    Map<String, Double> threadCpuUs = new TreeMap<>();
    replica
        .readThreadCpuNs()
        .forEach(
            (name, endNs) ->
                threadCpuUs.put(
                    name, (endNs - threadStartNs.getOrDefault(name, 0L)) / 1e3 / instructionCount));
    return new IngestResult(
        instructionCount,
        lastSent.height() - first.height(),
        instructionCount * 1e9 / elapsedNs,
        (double) (peers.getRelayedByteCount() - startRelayedBytes) / instructionCount,
        cpuNs / elapsedNs,
        cpuNs / 1e3 / instructionCount,
        threadCpuUs,
        heapBeforeBytes,
        replica.measureLiveHeapBytes());
  }
}
