package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.tierlog.lab.cluster.ProcessId.Signal;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** Brings a lab's replicas on this machine up and down. */
public final class LabLauncher {
  /** The system property that tells a replica of a large lab that it shares its cores. */
  public static final String PACKED_PROPERTY = "tierlog.lab.packed";

  /** In a smaller lab, neither the leaders' work nor the retries of a start matter. */
  private static final int MIN_PACKED_MEMBERS = 64;

  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration TIMEOUT_PER_REPLICA_AND_CORE = Duration.ofSeconds(30);

  /** More JVMs at once would only starve those that already answer their peers. */
  private static final int STARTING_REPLICAS_PER_CORE = 2;

  private final LabDirectory lab;
  private final ReplicaProcesses processes;
  private final FaultStateFile faultState;
  private final Consumer<String> progress;

  public LabLauncher(LabDirectory lab, Consumer<String> progress) {
    this.lab = lab;
    this.processes = new ReplicaProcesses(lab);
    this.faultState = new FaultStateFile(lab.getRoot());
    this.progress = progress;
  }

  /**
   * Starts the replicas that are not running. On one machine it returns once all are active and the
   * log commits. With several hosts it returns once this host's replicas listen, since the other
   * hosts may not have started yet. If a replica exits, those that this call started are stopped.
   */
  public void startLab(LaunchOptions options) throws IOException, InterruptedException {
    startLab(options, 0);
  }

  /** Sizes the JVMs for {@code laterProcessCount} more, which a later call will start. */
  public void startLab(LaunchOptions options, int laterProcessCount)
      throws IOException, InterruptedException {
    List<Integer> members = addObservers(lab.getHostMembers(options.host()));
    JvmSizing sizing = JvmSizing.measureMachine(members.size() + laterProcessCount);
    List<Integer> startedMembers =
        LabLock.applyChange(lab.getRoot(), () -> startReplicas(members, sizing, options));
    processes.resumeClocks(members);
    int commitCount = isPacked(startedMembers.size(), sizing) ? StartupClock.SLOW_COMMIT_COUNT : 1;
    progress.accept("started %d of %d replicas".formatted(startedMembers.size(), members.size()));
    Duration timeout =
        Objects.requireNonNullElse(
            options.timeout(),
            BASE_TIMEOUT.plus(
                TIMEOUT_PER_REPLICA_AND_CORE
                    .multipliedBy(members.size())
                    .dividedBy(sizing.coreCount())));
    try {
      new ReadinessCheck(lab, members, sizing, commitCount, progress).waitUntilReady(timeout);
    } catch (ReplicaExitedException | ResourceCheck.MemoryExhaustedException e) {
      processes.killReplicas(startedMembers);
      throw e;
    }
  }

  /** Stops the replicas, ends every fault, and returns how many replicas were running. */
  public int stopLab() throws IOException, InterruptedException {
    // The faults go first: a command whose fault is gone does not restart its replicas.
    faultState.removeEntries(_ -> true);
    List<Integer> nodes = addObservers(lab.getMembers());
    int runningCount = processes.findProcesses(nodes).size();
    processes.stopReplicas(nodes);
    return runningCount;
  }

  private List<Integer> addObservers(List<Integer> members) throws IOException {
    return Stream.concat(members.stream(), lab.listObservers().stream()).toList();
  }

  private List<Integer> startReplicas(
      List<Integer> members, JvmSizing sizing, LaunchOptions options) throws IOException {
    int stoppedCount = members.size() - processes.findProcesses(members).size();
    ResourceCheck.checkMemory(stoppedCount, ResourceCheck.readAvailableMib(sizing));
    ResourceCheck.checkThreads(stoppedCount, ResourceCheck.readAvailableThreads());
    for (int member : members) {
      ReplicaProvisioner.provisionReplica(lab, member, options.dataRoot());
      ReplicaProvisioner.confirmDate(lab.getReplica(member));
      if (options.monitoringPort() != null) {
        ReplicaProvisioner.enableMonitoring(
            lab,
            member,
            options.monitoringPort()
                + (NodeIds.isObserver(member) ? members.indexOf(member) : member));
      }
    }
    endAbandonedFaults();

    if (stoppedCount > 0) {
      boolean usesAotCache =
          Objects.requireNonNullElse(
              options.usesAotCache(),
              AotCache.isWorthwhile(lab.getMemberCount(), stoppedCount, sizing));
      if (usesAotCache) {
        progress.accept("building the JVMs' class cache");
      }
      if (processes.findProcesses(addObservers(lab.getMembers())).isEmpty()) {
        ReplicaRuntime.deleteRuntimes(lab);
      }
      List<String> jvmOptions = new ArrayList<>(selectReplicaSizing(sizing).createOptions());
      if (isPacked(members.size(), sizing)) {
        jvmOptions.add("-D" + PACKED_PROPERTY + "=true");
        // Without the optimising compiler, the training run only has to load the classes.
        jvmOptions.add("-Dtierlog.training.transfers=500");
      }
      ReplicaRuntime.installRuntime(lab, jvmOptions, usesAotCache, options.jvmOptions());
    }
    return isPacked(stoppedCount, sizing)
        ? startGradually(members, STARTING_REPLICAS_PER_CORE * sizing.coreCount())
        : processes.startReplicas(members);
  }

  /** In a large lab on several hosts, a share of two cores or more stands for a whole machine. */
  private JvmSizing selectReplicaSizing(JvmSizing host) {
    int coreCount = host.coreCount() / host.replicaCount();
    return lab.hasSeveralHosts() && lab.getMemberCount() >= MIN_PACKED_MEMBERS && coreCount >= 2
        ? new JvmSizing(coreCount, host.memoryBytes() / host.replicaCount(), 1)
        : host;
  }

  /** Starts each replica once the one {@code windowSize} before it listens, or has exited. */
  private List<Integer> startGradually(List<Integer> members, int windowSize) throws IOException {
    List<Integer> startedMembers = new ArrayList<>();
    try {
      for (int member : members) {
        if (startedMembers.size() >= windowSize) {
          processes.waitUntilStarted(startedMembers.get(startedMembers.size() - windowSize));
        }
        startedMembers.addAll(processes.startReplicas(List.of(member), /* startsSlowly= */ true));
      }
      for (int member : startedMembers) {
        processes.waitUntilStarted(member);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return startedMembers;
  }

  /** Returns whether the lab is large, and {@code replicaCount} replicas would share cores. */
  private boolean isPacked(int replicaCount, JvmSizing sizing) {
    return lab.getMembers().size() >= MIN_PACKED_MEMBERS && replicaCount > sizing.coreCount();
  }

  /** Undoes the faults of commands that were killed before they could. */
  private void endAbandonedFaults() throws IOException {
    for (ActiveFaults.Entry entry : faultState.removeEntries(entry -> entry.owner().hasExited())) {
      if (entry.effect() == FaultEffect.PAUSED
          || entry.effect() == FaultEffect.INTERMITTENTLY_PAUSED) {
        processes.sendSignal(entry.members(), Signal.CONT);
      }
    }
  }
}
