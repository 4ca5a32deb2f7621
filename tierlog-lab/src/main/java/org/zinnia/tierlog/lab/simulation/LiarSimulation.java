package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.lab.liar.Deviation;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.lab.simulation.invariant.StallsAreBounded;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Runs liars on an otherwise healthy cluster under skewed load, and measures what they achieve. It
 * throws if an invariant breaks or an honest member's instruction is never saved.
 */
public final class LiarSimulation {
  private static final int WARM_UP_MS = 4000;
  private static final int MAX_CLIENT_COUNT = 8;

  /** Of the busiest client. The one of rank r submits r times less often. */
  private static final int MEAN_SUBMIT_INTERVAL_MS = 80;

  private static final double ZIPF_EXPONENT = 1.2;
  private static final int INSTRUCTION_BYTES = 400;

  private final LiarPlan plan;
  private final SimulatedLiars liars;
  private final Cluster cluster;
  private final List<Invariant> invariants;
  private final NavigableMap<Long, CommittedBlock> blocks = new TreeMap<>();

  /**
   * What one run measured while the liars lied.
   *
   * @param latenciesMs by member, the busiest first
   * @param blocks the committed log
   */
  public record Result(
      List<Integer> liars,
      Map<Deviation, Long> deviationCounts,
      long maxStallMs,
      List<Histogram> latenciesMs,
      List<CommittedBlock> blocks) {
    public long computeWorstP99Ms() {
      return latenciesMs.stream()
          .mapToLong(histogram -> histogram.getValueAtPercentile(99))
          .max()
          .orElseThrow();
    }

    public List<LaneEvidence> listEvidence() {
      return blocks.stream()
          .flatMap(block -> Stream.ofNullable(block.proposal().getBlock().evidence()))
          .toList();
    }
  }

  /** One member's streams. Each of their instructions stands for {@code weight} real ones. */
  private record MemberLoad(List<SimulatedClient> clients, int weight) {
    Histogram collectLatencies() {
      Histogram histogram = new Histogram(3);
      clients.stream()
          .flatMap(client -> client.getLatenciesMs().stream())
          .forEach(latencyMs -> histogram.recordValueWithCount(latencyMs, weight));
      return histogram;
    }
  }

  /** Prepares a run. {@code trace}, if present, receives a line for each honest event. */
  public LiarSimulation(
      ClusterSpec spec, LiarPlan plan, long seed, @Nullable Consumer<String> trace) {
    this.plan = plan;
    this.liars = new SimulatedLiars(plan, spec, seed);
    this.cluster = new Cluster(liars.getSpec(), seed);
    this.invariants = Invariant.createSafetyInvariants(cluster);
    if (trace != null) {
      cluster.addObserver(new TracePrinter(cluster.getScheduler(), trace));
    }
    invariants.forEach(cluster::addObserver);
    cluster.addObserver(
        new Observer() {
          @Override
          public void onCommitted(Machine machine, BlockContents contents) {
            blocks.putIfAbsent(contents.block().getHeight(), contents.block());
          }
        });
  }

  public Cluster getCluster() {
    return cluster;
  }

  /** Runs the liars under the light load of a few members. */
  public Result runLiars(long durationMs) {
    return runLiars(durationMs, 0);
  }

  /**
   * Measures the instructions of {@code durationMs}. The lies last until all those are saved.
   *
   * @param instructionsPerS of all honest members together, or 0 for the light load of a few
   */
  public Result runLiars(long durationMs, int instructionsPerS) {
    Scheduler scheduler = cluster.getScheduler();
    // Only twins that start together both lead the first view.
    liars.setLying(plan.lies().contains(Lie.TWIN));
    cluster.getMachines().forEach(Machine::startProcess);
    scheduler.runFor(WARM_UP_MS);
    liars.setLying(true);
    cluster.reportMilestone("members " + liars.getMembers() + " lie");
    StallsAreBounded stalls = new StallsAreBounded(cluster);
    cluster.addObserver(stalls);
    List<Machine> honest = new ArrayList<>(cluster.getHonestMachines());
    Collections.shuffle(honest, cluster.getRandom());
    List<MemberLoad> loads =
        instructionsPerS == 0 ? addLightLoad(honest) : addZipfLoad(honest, instructionsPerS);
    scheduler.runFor(durationMs);
    new ProgressResumes(cluster).waitUntilSaved();
    honest.forEach(machine -> invariants.forEach(invariant -> invariant.checkFinalLog(machine)));
    return new Result(
        liars.getMembers(),
        liars.getDeviationCounts(),
        stalls.getMaxStallMs(),
        loads.stream().map(MemberLoad::collectLatencies).toList(),
        List.copyOf(blocks.values()));
  }

  private List<MemberLoad> addLightLoad(List<Machine> machines) {
    List<MemberLoad> loads = new ArrayList<>();
    for (int rank = 1; rank <= Math.min(machines.size(), MAX_CLIENT_COUNT); rank++) {
      StreamId stream = selectStream(machines.get(rank - 1).getMember(), rank);
      loads.add(
          new MemberLoad(List.of(cluster.addClient(stream, rank * MEAN_SUBMIT_INTERVAL_MS, 0)), 1));
    }
    return loads;
  }

  /**
   * Gives the lanes the bundles and bytes of {@code tierlog bench}. One large instruction stands
   * for each bundle that the SDK would fill, which keeps execution out of the run time.
   */
  private List<MemberLoad> addZipfLoad(List<Machine> machines, int instructionsPerS) {
    double[] shares =
        IntStream.rangeClosed(1, machines.size())
            .mapToDouble(rank -> StrictMath.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    double totalShare = Arrays.stream(shares).sum();
    ClusterSpec spec = cluster.getSpec();
    List<MemberLoad> loads = new ArrayList<>();
    for (int index = 0; index < shares.length; index++) {
      double memberRate = instructionsPerS * shares[index] / totalShare;
      int weight = 1 + (int) (memberRate * spec.parameters().bundleLingerMs() / 1000);
      double bundlesPerS = memberRate / weight;
      int streamCount = Math.clamp((long) bundlesPerS, 1, spec.committeeCount());
      List<SimulatedClient> clients = new ArrayList<>();
      for (int stream = 0; stream < streamCount; stream++) {
        clients.add(
            cluster.addClient(
                new StreamId(machines.get(index).getMember(), stream),
                (int) (1000 * streamCount / bundlesPerS),
                weight * INSTRUCTION_BYTES - Transfer.HEADER_BYTES));
      }
      loads.add(new MemberLoad(clients, weight));
    }
    return loads;
  }

  /**
   * Gives successive ranks successive home lanes, so that a corrupted lane has traffic to lie
   * about.
   */
  private StreamId selectStream(int member, int rank) {
    Epoch epoch = cluster.getEpoch(0);
    return new StreamId(
        member, Math.floorMod(rank - 1 - epoch.getLane(member), epoch.getLaneCount()));
  }
}
