package org.zinnia.tierlog.lab.simulation;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.execution.ApplicationMachine;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.InvariantViolation;
import org.zinnia.tierlog.lab.simulation.invariant.LeasesNeedQuorum;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * Runs one scenario: a cold start, a period of faults, healing, and then the demand for progress.
 */
public final class Simulation {
  private static final int MAX_START_DELAY_MS = 100;

  private final Scenario scenario;
  private final SimulatedLiars liars;
  private final Cluster cluster;
  private final TraceDigest digest;
  private final List<Invariant> invariants;
  private @Nullable Long lyingRecoveryMs;
  private @Nullable Long recoveryMs;

  /** Prepares a run. {@code trace}, if present, receives a line for each event. */
  public Simulation(Scenario scenario, @Nullable Consumer<String> trace) {
    this.scenario = scenario;
    this.liars = new SimulatedLiars(scenario.liars(), scenario.cluster(), scenario.seed());
    this.cluster = new Cluster(liars.getSpec(), scenario.seed());
    this.digest = new TraceDigest(cluster.getScheduler());
    this.invariants = Invariant.createSafetyInvariants(cluster);
    cluster.addObserver(digest);
    if (trace != null) {
      cluster.addObserver(new TracePrinter(cluster.getScheduler(), trace));
    }
    invariants.forEach(cluster::addObserver);
    if (!scenario.cluster().hasGovernance() && !scenario.cluster().hasObservers()) {
      cluster.addObserver(new LeasesNeedQuorum(cluster));
    }
    if (scenario.faultKinds().isEmpty()
        && scenario.diskLoss() == DiskLossChaos.Extent.NONE
        && !scenario.cluster().hasGovernance()
        && !scenario.cluster().hasObservers()) {
      cluster.addObserver(new NoViewChange());
    }
  }

  /** Makes every replica run {@code application} instead of the built-in ledger. */
  void setApplication(ApplicationFactory application) {
    cluster.setLedgerDecorator(
        _ ->
            new ApplicationMachine(
                (_, _) -> application,
                cluster.getEpoch(0).getConfiguration(),
                StateSnapshot.EMPTY));
  }

  public RunResult runScenario() {
    RunResult.Failure failure = null;
    try {
      runPhases();
    } catch (InvariantViolation e) {
      failure = new RunResult.Failure(e.getInvariantName(), String.valueOf(e.getMessage()));
    } catch (RuntimeException | StackOverflowError e) {
      StringWriter stackTrace = new StringWriter();
      e.printStackTrace(new PrintWriter(stackTrace));
      failure = new RunResult.Failure("NoException", stackTrace.toString());
    }
    return new RunResult(
        scenario.seed(),
        scenario.formatSummary(),
        digest.formatDigest(),
        cluster.getScheduler().getNowMs(),
        cluster.getNetwork().getMessageCount(),
        cluster.getCommittedHeight(),
        cluster.getClients().stream().mapToLong(SimulatedClient::getSavedCount).sum(),
        ProgressResumes.getBoundMs(scenario.cluster().parameters()),
        lyingRecoveryMs,
        recoveryMs,
        failure);
  }

  private void runPhases() {
    RandomGenerator random = cluster.getRandom();
    Scheduler scheduler = cluster.getScheduler();
    cluster
        .getMachines()
        .forEach(
            machine ->
                scheduler.scheduleAfter(random.nextInt(MAX_START_DELAY_MS), machine::startProcess));
    for (int stream = 0; stream < scenario.clientCount(); stream++) {
      cluster.addClient(
          new StreamId(random.nextInt(scenario.cluster().memberCount()), stream),
          scenario.meanSubmitIntervalMs(),
          scenario.attachmentBytes());
    }
    if (scenario.seed() % 3 == 0) {
      // Idle leaders propose most often, with several blocks in flight.
      cluster.getMachines().forEach(machine -> machine.setQueueDelayUs(0));
    }
    liars.setLying(scenario.seed() % 2 == 0);
    // Some runs have their first faults during the cold start.
    scheduler.runFor(
        MAX_START_DELAY_MS + random.nextInt(4 * scenario.cluster().parameters().blockTimeoutMs()));

    SimulatedObservers observers = new SimulatedObservers(cluster);
    if (scenario.cluster().hasObservers()) {
      observers.admitObservers();
      observers.runSteps();
    }

    Chaos chaos = new Chaos(cluster, scenario);
    liars.setLying(true);
    SimulatedGovernance governance = new SimulatedGovernance(cluster);
    if (scenario.cluster().hasGovernance()) {
      governance.start();
    }
    DiskLossChaos diskLoss = new DiskLossChaos(cluster, scenario.diskLoss());
    switch (scenario.diskLoss()) {
      case NONE -> chaos.runFaults();
      case RECOVERABLE -> {
        diskLoss.runFaults(chaos);
        observers.stopSteps();
        diskLoss.recoverCluster();
      }
      case UNLIMITED -> {
        diskLoss.runFaults(chaos);
        return;
      }
    }
    observers.stopSteps();
    governance.waitUntilApplied();
    if (!liars.getMembers().isEmpty()) {
      cluster.reportMilestone("healed, except for the liars " + liars.getMembers());
      lyingRecoveryMs = new ProgressResumes(cluster).waitUntilSaved();
      liars.setLying(false);
    }
    List<Machine> downMachines =
        scenario.leavesReplicasDown() ? chaos.getExpendableMachines() : List.of();
    downMachines.forEach(Machine::killProcess);
    cluster.reportMilestone("healed, except for " + downMachines);
    recoveryMs = new ProgressResumes(cluster).measureRecoveryMs();

    cluster.reportMilestone("all replicas run");
    downMachines.forEach(Machine::startProcess);
    new AllReplicasRecover(cluster)
        .waitForRecovery(
            machine -> invariants.forEach(invariant -> invariant.checkFinalLog(machine)));
    var _ = observers.waitUntilCurrent();
  }
}
