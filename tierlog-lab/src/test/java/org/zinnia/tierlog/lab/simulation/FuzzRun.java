package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.lab.liar.DenylistReset;
import org.zinnia.tierlog.lab.liar.MessageFuzzer;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceKey;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * One seed of the message fuzzer. Up to f members send mutants while the cluster goes through the
 * events in which replicas read each type of message. An exception in any replica ends the run, as
 * does a broken invariant, or an honest replica that no longer commits.
 */
final class FuzzRun {
  private static final long RETENTION_S = 3;
  private static final int STEP_MS = 1500;
  private static final int TIMEOUT_MS = 120_000;
  private static final int STORED_STATE_HEIGHT = 540;

  /** Consecutive seeds combine each of these with each {@link Shape}. */
  private enum Event {
    RESTARTS,
    EMPTY_DISK,
    NEW_MEMBERS,
    DAMAGED_LOGS,
    RECOVERY_PLAN,
    OBSERVERS,
    PRUNED_LOGS
  }

  private record Shape(int memberCount, int committeeCount, int liarCount) {}

  /**
   * Each has an honest quorum while a disk is empty. In the last two, the liars are a quorum of one
   * committee, and the whole of it.
   */
  private static final List<Shape> SHAPES =
      List.of(new Shape(6, 1, 1), new Shape(9, 2, 2), new Shape(12, 3, 3), new Shape(16, 4, 4));

  /** This many consecutive seeds have every event in every shape of cluster. */
  static final int SEED_PERIOD = SHAPES.size() * Event.values().length;

  private final long seed;
  private final RandomGenerator random;
  private final List<Integer> liars;
  private final MessageFuzzer fuzzer;
  private ClusterSpec spec;
  private Cluster cluster;
  private boolean resetsDenylists = true;

  FuzzRun(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed).split();
    Shape shape = SHAPES.get((int) (seed % SHAPES.size()));
    spec =
        ClusterSpec.create(shape.memberCount(), shape.committeeCount(), NetworkProfile.LOCAL)
            .withStoreOptions(StoreOptions.TINY);
    spec = spec.withSyncOptions(spec.syncOptions().withSnapshots(8, 1024, 16 << 20));
    if (random.nextInt(3) == 0) {
      spec = spec.withEpochDurationMs(8L * spec.parameters().blockTimeoutMs());
    }

    if (getEvent() == Event.PRUNED_LOGS) {
      spec = spec.withParameters(spec.parameters().withRetentionS(RETENTION_S));
    }
    Epoch epoch = Epoch.createFirst(SimulatedKeys.createGenesis(spec, seed), SimulatedKeys.CRYPTO);
    // The first leaders of a lane, or of tier 2.
    ValidatorSet validators =
        shape.liarCount() >= epoch.getCommittees().getFirst().getQuorum() || random.nextBoolean()
            ? epoch.getCommittees().getFirst()
            : epoch.getValidators();
    liars = new ArrayList<>(validators.getCandidates(0).subList(0, shape.liarCount()));
    if (getEvent() == Event.NEW_MEMBERS) {
      spec = spec.withLaterMembers(2);
      liars.add(spec.memberCount() + 1);
    }
    fuzzer = new MessageFuzzer(Set.copyOf(liars), new SimulatedLiars(List.of(), liars, spec), seed);
    for (int member = 0; member < spec.machines().size(); member++) {
      boolean isHonest = !liars.contains(member);
      ServerHooks hooks =
          isHonest ? new DenylistReset(() -> resetsDenylists) : fuzzer.createHooks(member);
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, hooks, isHonest));
    }
    if (getEvent() == Event.OBSERVERS) {
      int honestMember =
          IntStream.range(0, spec.memberCount())
              .filter(member -> !liars.contains(member))
              .max()
              .orElseThrow();
      spec =
          spec.withObservers(
              List.of(
                  NodeIds.listObserverIds(liars.getFirst()).getFirst(),
                  NodeIds.getStandbyId(honestMember)));
      int index = spec.memberCount();
      spec =
          spec.withMachine(
              index,
              new ClusterSpec.MachineSpec(
                  spec.machines().get(index).member(), fuzzer.createObserverHooks(), false));
    }
  }

  /** Returns the message types and fields that the run has covered. */
  Set<String> runSeed() {
    SimulatedKeys.runWithCompromisedKeys(Set.copyOf(liars), this::runPhases);
    return fuzzer.getCoveredTargets();
  }

  @Override
  public String toString() {
    return "seed %d: %s, %d members, liars %s"
        .formatted(seed, getEvent(), spec.memberCount(), liars);
  }

  private Event getEvent() {
    return List.of(Event.values()).get((int) (seed % SEED_PERIOD) / SHAPES.size());
  }

  private void runPhases() {
    cluster = new Cluster(spec, seed);
    Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
    cluster.addObserver(fuzzer);
    cluster.getMachines().forEach(Machine::startProcess);
    int clientMember = chooseHonestMachine().getMember();
    for (int stream = 0; stream < spec.committeeCount(); stream++) {
      cluster.addClient(new StreamId(clientMember, stream), 80 * spec.committeeCount(), 0);
    }
    runStep();
    runStep();
    switch (getEvent()) {
      case OBSERVERS -> promoteStandby();
      case PRUNED_LOGS -> emptyDiskAfterPruning();
      case RESTARTS -> restartReplicas();
      case EMPTY_DISK -> emptyDisk();
      case NEW_MEMBERS -> addMembers();
      case DAMAGED_LOGS -> damageLogs();
      case RECOVERY_PLAN -> resumeByPlan();
    }
    runStep();
    runStep();
    waitForProgress();
    fuzzer.setEnabled(false);
    // What the replicas have stored of the mutants must not stop their next start.
    restartAll(Machine::killProcess);
    waitForProgress();
  }

  private void restartReplicas() {
    Machine leader = cluster.getMachines().get(chooseHonestMachine().getStatus().topLayerLeader());
    leader.killProcess();
    runStep();
    leader.startProcess();
    runStep();
    restartAll(Machine::cutPower);
  }

  /** A liar feeds its own observer, which sends mutants too, and receives the standby's record. */
  private void promoteStandby() {
    SimulatedObservers observers = new SimulatedObservers(cluster);
    resetsDenylists = false;
    observers.admitObservers();
    resetsDenylists = true;
    runStep();

    Machine standby = cluster.getMachines().getLast();
    waitUntil(
        "the standby votes",
        () -> {
          standby.requestPromotion();
          return standby.getStatus().isActive();
        });
    runStep();
  }

  /** The empty disk then fetches the state at the horizon, in pages. */
  private void emptyDiskAfterPruning() {
    fuzzer.setEnabled(false);
    waitUntil(
        "the replicas have pruned history",
        () ->
            cluster.getMachines().stream()
                .allMatch(machine -> machine.getLog().getHorizonHeight() > 0));
    fuzzer.setEnabled(true);

    emptyDisk();
    waitUntil(
        "the empty disk has a horizon",
        () ->
            cluster.getHonestMachines().stream()
                .allMatch(machine -> machine.getLog().getHorizonHeight() > 0));
  }

  private void emptyDisk() {
    Machine machine = chooseHonestMachine();
    machine.wipeDisk();
    machine.startProcess();
    // For a while only the liars' answers arrive.
    cluster
        .getNetwork()
        .stallConnections(
            cluster.getHonestMachines(),
            List.of(machine),
            TrafficClass.BULK,
            cluster.getScheduler().getNowMs() + random.nextInt(4 * STEP_MS));
    runStep();
  }

  /** The second one lies. Slow syncs keep both learners for a while. */
  private void addMembers() {
    int id = spec.memberCount();
    Member plain = SimulatedKeys.createMember(spec, id, 1);
    Member other = SimulatedKeys.createMember(spec, id, 2);
    Member member =
        new Member(
            plain.name(),
            plain.region(),
            plain.peerAddress(),
            plain.clientAddress(),
            plain.voteKey(),
            plain.possessionProof(),
            plain.replyKey(),
            plain.tlsCertificate(),
            plain.clientKeys(),
            plain.accountCount(),
            plain.openingBalance(),
            new GovernanceKey(other.voteKey(), other.possessionProof()));
    waitUntil(
        "the record is in effect",
        () -> {
          boolean isAdded = cluster.getLatestEpoch().getConfiguration().isActive(id);
          if (!isAdded) {
            new SimulatedOperators(cluster)
                .changeMembers(
                    List.of(
                        new MemberChange(id, member),
                        new MemberChange(id + 1, SimulatedKeys.createMember(spec, id + 1, 1))));
          }
          return isAdded;
        });
    List<Machine> learners = Fixtures.getMachines(cluster, id, id + 1);
    learners.forEach(learner -> learner.setMinSyncMs(STEP_MS));
    learners.forEach(Machine::startProcess);
    runStep();
    runStep();
    learners.forEach(learner -> learner.setMinSyncMs(0));
  }

  /** Each replica loses the same early batch, so that they ask each other for single runs. */
  private void damageLogs() {
    fuzzer.setEnabled(false);
    waitUntil(
        "the replicas have stored a state",
        () -> cluster.getCommittedHeight() > STORED_STATE_HEIGHT);
    fuzzer.setEnabled(true);
    for (Machine machine : cluster.getMachines()) {
      if (machine.getStatus().missingBlockCount() == 0
          && machine.getStatus().checkpoint().logSize() > 0) {
        long position = RepairCluster.findBatchPosition(machine, 0);
        machine.damageDisk(
            disk -> disk.flipByte(RepairCluster.getSegmentName(position), position & 0xffff_ffffL));
        RepairCluster.requestVerification(machine);
        machine.startProcess();
      }
    }
    runStep();
    waitForProgress();
    emptyDisk();
  }

  private void resumeByPlan() {
    waitForProgress();
    Machine survivor = chooseHonestMachine();
    restartAll(
        machine -> {
          if (!machine.equals(survivor)) {
            machine.copyMark();
          }
        });
    runStep();
    SimulatedOperators operators = new SimulatedOperators(cluster);
    operators.submitPlan(operators.signPlan(cluster.getMachines()));
    runStep();
    waitForProgress();
    runStep();
    emptyDisk();
  }

  private void restartAll(Consumer<Machine> fault) {
    cluster.getMachines().forEach(fault);
    cluster.getMachines().forEach(Machine::startProcess);
  }

  /** Waits until new instructions are saved, and each honest replica has executed them. */
  private void waitForProgress() {
    for (SimulatedClient client : cluster.getClients()) {
      int sequence = client.createInstruction();
      waitUntil(
          client.getStream() + " has saved sequence " + sequence,
          () -> client.getSavedCount() > sequence);
    }
    long height = cluster.getCommittedHeight() + 1;
    for (Machine machine : cluster.getHonestMachines()) {
      waitUntil(
          machine + " votes and executes block " + height,
          () -> machine.getStatus().isActive() && machine.getStatus().executedHeight() >= height);
    }
  }

  /** Progress relies on the denylists, so they apply meanwhile. */
  private void waitUntil(String description, BooleanSupplier condition) {
    resetsDenylists = false;
    for (int elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 100) {
      assertThat(elapsedMs)
          .as(() -> "time in ms until " + description + formatStatuses())
          .isLessThan(TIMEOUT_MS);
      cluster.getScheduler().runFor(100);
    }
    resetsDenylists = true;
  }

  private String formatStatuses() {
    return cluster.getMachines().stream()
        .map(machine -> "\n" + machine + ": " + machine.getStatus())
        .collect(Collectors.joining());
  }

  private void runStep() {
    cluster.getScheduler().runFor(random.nextInt(STEP_MS / 2, 2 * STEP_MS));
  }

  private Machine chooseHonestMachine() {
    List<Machine> machines = cluster.getHonestMachines();
    return machines.get(random.nextInt(machines.size()));
  }
}
