package org.zinnia.tierlog.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.LabClients;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.fault.FaultRunner;
import org.zinnia.tierlog.lab.history.HistoryWriter;
import org.zinnia.tierlog.lab.stage.TraceFile;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;

/**
 * One run against a lab: validates the inputs, connects the clients, and only then starts the
 * clock.
 */
public final class Bench {
  /** Lets the threads of a run start before its first row is due. */
  private static final long START_DELAY_MS = 100;

  private final LabDirectory lab;
  private final BenchOptions options;
  private final Shard shard;
  private final RunEpochs epochs = new RunEpochs();
  private final PayloadSource payloads;
  private final Consumer<String> progress;

  private Bench(LabDirectory lab, BenchOptions options, Consumer<String> progress) {
    this.lab = lab;
    this.options = options;
    this.progress = progress;
    shard = Objects.requireNonNullElse(options.shard(), Shard.WHOLE);
    PayloadFactory transfers =
        new PayloadFactory(
            lab.getGenesis().members().stream().map(Member::accountCount).toList(),
            options.zipfExponent(),
            options.seed());
    payloads =
        options.load() instanceof Load.Rate rate && rate.isPacs008()
            ? new PrefetchedPayloads(
                new Pacs008Payloads(transfers, Configuration.createFirst(lab.getGenesis())),
                createWorkload(rate),
                shard)
            : transfers;
  }

  /**
   * Runs the load and returns its result, also when instructions got no receipt.
   *
   * @param progress gets lines of text, from several threads
   * @throws IllegalArgumentException before any load is sent, if an input is invalid
   */
  public static BenchResult runBench(
      LabDirectory lab, BenchOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    return new Bench(lab, options, progress).connectAndRun();
  }

  private BenchResult connectAndRun() throws IOException, InterruptedException {
    Path historyFile = options.historyFile();
    try (Workload workload = openWorkload();
        ScheduledFaults faults =
            new ScheduledFaults(
                FaultRunner.create(lab, options.faults(), options.seed(), progress),
                Math.max(workload.getFirstOffsetUs(), options.warmUpS() * 1_000_000L));
        LabClients clients = LabClients.open(lab)) {
      checkLateness(workload);
      progress.accept("connecting the clients");
      ClientTarget target =
          new ClientTarget(
              connectClients(lab.getMemberCount(), member -> connectWriter(clients, member)));
      Map<Integer, TierlogClient> readerClients =
          connectClients(options.readerCount(), reader -> connectReader(clients, reader));
      TierlogClient statusClient = clients.configureDirectClient(0).createStatusClient();
      try (HistoryWriter history = historyFile == null ? null : new HistoryWriter(historyFile)) {
        Instant start =
            Objects.requireNonNullElseGet(
                options.startAt(), () -> Instant.now().plusMillis(START_DELAY_MS));
        BenchResult result =
            runLoad(
                RunClock.startAt(start),
                workload,
                faults,
                target,
                readerClients,
                statusClient,
                clients,
                history);
        if (history != null) {
          epochs.listEpochs(clients.getVerifier(), start).forEach(history::writeEvent);
        }
        return result;
      }
    }
  }

  private BenchResult runLoad(
      RunClock clock,
      Workload workload,
      ScheduledFaults faults,
      ClientTarget target,
      Map<Integer, TierlogClient> readerClients,
      TierlogClient statusClient,
      LabClients clients,
      @Nullable HistoryWriter history)
      throws IOException, InterruptedException {
    boolean isLate = checkLateness(workload);
    TraceFile stageTrace = TraceFile.createForBench(lab.getRoot(), shard.index());
    RunStatistics statistics;
    try (Recorder recorder =
            new Recorder(
                clock,
                options.warmUpS(),
                payloads,
                options.waitsForOutcomes() ? target::readOutcomes : null,
                history,
                stageTrace,
                progress);
        Readers readers = new Readers(clock, history);
        LeaderWatcher leaders = new LeaderWatcher(statusClient, lab.getMemberCount(), clock)) {
      leaders.addSampler(
          () ->
              epochs.recordEpoch(clients.getVerifier().listBoundaries().size(), clock.getNowUs()));
      if (shard.index() == 0) {
        leaders.startSampling();
      }
      Sender sender =
          new Sender(
              options.load() instanceof Load.Flows flows
                  ? new UnbatchedTarget(target, flows.unbatchedMembers())
                  : target,
              payloads,
              clock,
              recorder);
      faults.startFaults(clock);
      readerClients.forEach(readers::startReader);
      if (isLate) {
        progress.accept("joining the run %d ms late".formatted(clock.getNowUs() / 1000));
        sender.skipOverdueRows();
      }
      sender.sendRows(workload, shard, (long) (options.drainS() * 1e6));
      statistics = recorder.finishRun();
      statistics.recordReads(readers.finishReading());
      statistics.recordFailovers(clients.getFailoverCount());
      statistics.recordDepositions(leaders.listDepositions());
    }
    return statistics.createResult(
        faults.finishFaults(history),
        faults.getErrors(),
        options.shard() == null
            ? null
            : new BenchResult.ShardState(
                shard.index(), shard.count(), describeRun(workload), statistics.createSnapshot()));
  }

  private Workload openWorkload() throws IOException {
    return switch (options.load()) {
      case Load.Rate rate -> createWorkload(rate);
      case Load.Flows flows ->
          new FlowWorkload(
              lab.getMemberCount(), flows.flows(), options.zipfExponent(), options.seed());
      case Load.Trace(Path file) -> {
        Path historyFile = options.historyFile();
        Checks.checkArgument(
            historyFile == null
                || !Files.exists(historyFile)
                || !Files.isSameFile(file, historyFile),
            "--history would overwrite the trace %s",
            file);
        yield new TraceWorkload(file, lab.getMemberCount());
      }
    };
  }

  private Workload createWorkload(Load.Rate rate) {
    return new PoissonWorkload(
        lab.getMemberCount(), rate, options.warmUpS(), options.zipfExponent(), options.seed());
  }

  /** Connects the clients of this shard among {@code 0 .. count - 1}, all at once. */
  private Map<Integer, TierlogClient> connectClients(
      int count, IntFunction<CompletableFuture<TierlogClient>> connector) {
    Map<Integer, CompletableFuture<TierlogClient>> connections = new TreeMap<>();
    IntStream.range(0, count)
        .filter(shard::ownsId)
        .forEach(id -> connections.put(id, connector.apply(id)));
    Map<Integer, TierlogClient> clients = new HashMap<>();
    try {
      connections.forEach((id, connection) -> clients.put(id, connection.join()));
    } catch (CompletionException e) {
      throw new IllegalStateException(
          "cannot connect to the lab in %s; is it up? %s"
              .formatted(lab.getRoot(), Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
    return clients;
  }

  private CompletableFuture<TierlogClient> connectWriter(LabClients clients, int member) {
    ClientBuilder builder = clients.configureClient(member);
    return (options.isFifo() ? builder.setStreams(0, 1) : builder).connect();
  }

  /** Connecting raises the client's floor to the end of the log, where the reader starts. */
  private CompletableFuture<TierlogClient> connectReader(LabClients clients, int reader) {
    return clients.configureClient(reader % lab.getMemberCount()).setStreams(0, 0).connect();
  }

  /** A generator that is ready after {@code --start-at} joins the run, unless that has ended. */
  private boolean checkLateness(Workload workload) {
    Instant startAt = options.startAt();
    long latenessMs = startAt == null ? 0 : Duration.between(startAt, Instant.now()).toMillis();
    Checks.checkArgument(
        latenessMs <= 0 || 1000 * latenessMs < workload.getLastOffsetUs(),
        "--start-at is %s, so the run ended before this generator was ready",
        String.valueOf(startAt));
    return latenessMs > 0;
  }

  /** Leaves out the trace's path, which may differ between hosts. */
  private String describeRun(Workload workload) {
    String load =
        options.load() instanceof Load.Rate rate
            ? rate.toString()
            : "trace to " + workload.getLastOffsetUs() + " us";
    return "cluster %s, %s, warm-up %d s, zipf %s, seed %d, start %s"
        .formatted(
            lab.getClusterId(),
            load,
            options.warmUpS(),
            options.zipfExponent(),
            options.seed(),
            options.startAt());
  }
}
