package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * The failures that come with many committees, on the continental network. Each test prints its
 * figures. {@code -Dtierlog.committees=12 -Dtierlog.committeeSize=25} runs them at full size.
 * {@code -Dtierlog.seed} varies the schedule, and {@code -Dtierlog.splitS} the length of a split.
 * All times are virtual.
 */
class ScaleFailureTest {
  private static final int COMMITTEE_COUNT = Integer.getInteger("tierlog.committees", 8);
  private static final int COMMITTEE_SIZE = Integer.getInteger("tierlog.committeeSize", 7);
  private static final int SPLIT_S = Integer.getInteger("tierlog.splitS", 10);
  private static final long SEED = Long.getLong("tierlog.seed", Fixtures.SEED);
  private static final ClusterSpec SPEC =
      ClusterSpec.create(
          COMMITTEE_COUNT * COMMITTEE_SIZE, COMMITTEE_COUNT, Fixtures.readContinentalNetwork());

  private static final int WARM_UP_MS = 4000;
  private static final int PERIOD_MS = 2000;
  private static final int CLIENTS_PER_COMMITTEE = 2;
  private static final int MEAN_SUBMIT_INTERVAL_MS = 50;

  private final Cluster cluster = new Cluster(SPEC, SEED);
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<ValidatorSet> committees = cluster.getEpoch(0).getCommittees();
  private final MessageCounter counter = new MessageCounter();

  /** Counts each receiver of a message. */
  private static final class MessageCounter implements Observer {
    long topLayerCount;
    long viewChangeCount;
    long topLayerClaimCount;

    @Override
    public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
      boolean isTopLayer =
          message instanceof PeerMessage.Scoped scoped && scoped.engine().isTopLayer();
      topLayerCount += isTopLayer ? members.size() : 0;
      if (message instanceof PeerMessage.Agreement(EngineMessage inner)) {
        viewChangeCount +=
            switch (inner) {
              case EngineMessage.TimeoutVote _,
                  EngineMessage.RoundStart _,
                  EngineMessage.Report _,
                  EngineMessage.NewView _,
                  EngineMessage.ViewAnswer _,
                  EngineMessage.ViewConflict _,
                  EngineMessage.Resignation _ ->
                  members.size();
              default -> 0;
            };
        topLayerClaimCount += isTopLayer && inner instanceof EngineMessage.NewView ? 1 : 0;
      }
    }
  }

  /** Measures how long each stream takes to commit an instruction that is created from now on. */
  private static final class CommitTimer implements Observer {
    final List<Long> delaysMs = new ArrayList<>();
    private final Scheduler scheduler;
    private final long startMs;
    private final Map<StreamId, Integer> awaitedSequences = new HashMap<>();

    CommitTimer(Cluster cluster) {
      this.scheduler = cluster.getScheduler();
      this.startMs = scheduler.getNowMs();
      cluster
          .getClients()
          .forEach(client -> awaitedSequences.put(client.getStream(), client.getCreatedCount()));
    }

    @Override
    public void onCommitted(Machine machine, BlockContents contents) {
      for (StoredRun stored : contents.block().runs()) {
        BundleHeader bundle = stored.run().bundle();
        if (bundle.getEndSequence()
            > awaitedSequences.getOrDefault(bundle.stream(), Integer.MAX_VALUE)) {
          awaitedSequences.remove(bundle.stream());
          delaysMs.add(scheduler.getNowMs() - startMs);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsResumeWhenEveryLaneLeaderDies(boolean includesTopLayerLeader) {
    List<Integer> victims = new ArrayList<>();
    committees.forEach(committee -> victims.add(committee.getLeader(View.FIRST)));
    int topLayerLeader = cluster.getEpoch(0).getValidators().getLeader(View.FIRST);
    // A member may lead in both tiers. It is spared where tier 2's leader is to survive.
    victims.remove(Integer.valueOf(topLayerLeader));
    if (includesTopLayerLeader) {
      victims.add(topLayerLeader);
    }
    startCluster(member -> !victims.contains(member));
    long previousCount = counter.topLayerCount;
    scheduler.runFor(PERIOD_MS);
    long normalCount = counter.topLayerCount - previousCount;

    counter.topLayerCount = counter.viewChangeCount = counter.topLayerClaimCount = 0;
    long[] periodCounts = new long[2];
    scheduler.scheduleAfter(PERIOD_MS, () -> periodCounts[0] = counter.topLayerCount);
    scheduler.scheduleAfter(
        2 * PERIOD_MS, () -> periodCounts[1] = counter.topLayerCount - periodCounts[0]);
    victims.forEach(member -> cluster.getMachines().get(member).killProcess());
    CommitTimer timer = new CommitTimer(cluster);
    cluster.addObserver(timer);
    long recoveryMs = new ProgressResumes(cluster).waitUntilSaved();
    scheduler.runFor(2 * PERIOD_MS);

    double rateRatio = (double) Math.max(periodCounts[0], periodCounts[1]) / normalCount;
    printFigures(
        "%d leaders killed, tier 2's %b: committed after %d to %d ms, saved after %d ms, tier 2 at %.2f x %d messages in 2 s, %d claims, %d view change messages"
            .formatted(
                victims.size(),
                includesTopLayerLeader,
                timer.delaysMs.getFirst(),
                timer.delaysMs.getLast(),
                recoveryMs,
                rateRatio,
                normalCount,
                counter.topLayerClaimCount,
                counter.viewChangeCount));
    assertThat(recoveryMs).isLessThanOrEqualTo(includesTopLayerLeader ? 5000 : 2000);
    if (!includesTopLayerLeader) {
      assertThat(counter.topLayerClaimCount).isZero();
      assertThat(rateRatio).isLessThan(1.2);
    }
  }

  /**
   * At this load lanes 0 and 1 are active, and the home of a member's stream {@code s} is its own
   * lane plus {@code s}, modulo 2. The paused committee's lane is thus given streams by members
   * that keep running.
   */
  @Test
  void aPausedCommitteeDelaysOnlyItsOwnStreams() {
    Epoch epoch = cluster.getEpoch(0);
    int pausedLane = (epoch.getLane(epoch.getValidators().getLeader(View.FIRST)) + 1) % 2;
    startCluster(member -> epoch.getLane(member) % 2 != pausedLane);
    List<SimulatedClient> others = List.copyOf(cluster.getClients());
    List<SimulatedClient> affected =
        committees.get(Math.floorMod(pausedLane - 1, COMMITTEE_COUNT)).getMembers().stream()
            .limit(CLIENTS_PER_COMMITTEE)
            .map(member -> cluster.addClient(new StreamId(member, 1), MEAN_SUBMIT_INTERVAL_MS, 0))
            .toList();
    scheduler.runFor(PERIOD_MS);
    long normalP99Ms = measureLatencies(others).getValueAtPercentile(99);

    getMachines(committees.get(pausedLane).getMembers())
        .forEach(machine -> machine.setPaused(true));
    long pausedP99Ms = measureLatencies(others).getValueAtPercentile(99);
    long affectedMaxMs = collectLatencies(affected, Map.of()).getMaxValue();

    printFigures(
        "one committee paused: p99 of the other lanes from %d to %d ms, its streams at most %d ms"
            .formatted(normalP99Ms, pausedP99Ms, affectedMaxMs));
    assertThat((double) pausedP99Ms).isLessThan(1.2 * normalP99Ms);
    assertThat(affectedMaxMs).isLessThanOrEqualTo(ProgressResumes.BOUND_MS);
  }

  @Test
  void commitsResumeAfterAnEvenSplit() {
    Set<Integer> dead = new HashSet<>();
    List<Machine> side = new ArrayList<>();
    for (ValidatorSet committee : committees) {
      List<Integer> members = committee.getCandidates(0);
      dead.addAll(members.subList(0, Quorums.getFaultTolerance(COMMITTEE_SIZE)));
      IntStream.range(0, members.size())
          .filter(index -> (index + committee.getEngine().lane()) % 2 == 0)
          .forEach(index -> side.add(cluster.getMachines().get(members.get(index))));
    }
    cluster.getEpoch(0).getValidators().getCandidates(0).stream()
        .filter(member -> !dead.contains(member))
        .limit(Quorums.getFaultTolerance(SPEC.memberCount()) - dead.size())
        .toList()
        .forEach(dead::add);
    startCluster(member -> !dead.contains(member));

    Runnable heal = Fixtures.partition(cluster, side);
    getMachines(dead).forEach(Machine::killProcess);
    scheduler.runFor(1000L * SPLIT_S);
    heal.run();

    assertRecovery("split of %d s, %d dead".formatted(SPLIT_S, dead.size()));
  }

  @Test
  void commitsResumeAfterAPowerCutOfAll() {
    startCluster(_ -> true);

    cluster.getMachines().forEach(Machine::cutPower);
    scheduler.runFor(PERIOD_MS);
    cluster.getMachines().forEach(Machine::startProcess);

    assertRecovery("power cut of all");
  }

  private void startCluster(Predicate<Integer> mayHaveClient) {
    Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
    cluster.addObserver(counter);
    cluster.getMachines().forEach(Machine::startProcess);
    scheduler.runFor(WARM_UP_MS);
    for (ValidatorSet committee : committees) {
      committee.getMembers().stream()
          .filter(mayHaveClient)
          .limit(CLIENTS_PER_COMMITTEE)
          .forEach(
              member -> cluster.addClient(new StreamId(member, 0), MEAN_SUBMIT_INTERVAL_MS, 0));
    }
    scheduler.runFor(PERIOD_MS);
  }

  /** Returns the latencies of all that the clients create in five periods. */
  private Histogram measureLatencies(List<SimulatedClient> clients) {
    Map<SimulatedClient, Integer> firstSequences =
        clients.stream()
            .collect(Collectors.toMap(client -> client, SimulatedClient::getCreatedCount));
    scheduler.runFor(5 * PERIOD_MS);
    new ProgressResumes(cluster).waitUntilSaved();
    return collectLatencies(clients, firstSequences);
  }

  private static Histogram collectLatencies(
      List<SimulatedClient> clients, Map<SimulatedClient, Integer> firstSequences) {
    Histogram histogram = new Histogram(4);
    for (SimulatedClient client : clients) {
      client.getLatenciesMs().stream()
          .skip(firstSequences.getOrDefault(client, 0))
          .forEach(histogram::recordValue);
    }
    return histogram;
  }

  private void assertRecovery(String fault) {
    long recoveryMs = new ProgressResumes(cluster).waitUntilSaved();
    printFigures(fault + ": saved after " + recoveryMs + " ms");
    assertThat(recoveryMs).isLessThanOrEqualTo(ProgressResumes.BOUND_MS);
  }

  private List<Machine> getMachines(Collection<Integer> members) {
    return members.stream().map(cluster.getMachines()::get).toList();
  }

  private static void printFigures(String figures) {
    System.out.println(
        COMMITTEE_COUNT + " x " + COMMITTEE_SIZE + ", seed " + SEED + ", " + figures);
  }
}
