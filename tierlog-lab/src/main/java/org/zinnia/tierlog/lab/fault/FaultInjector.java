package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.ActiveFaults;
import org.zinnia.tierlog.lab.cluster.FaultEffect;
import org.zinnia.tierlog.lab.cluster.FaultStateFile;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabLock;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.ProcessId.Signal;
import org.zinnia.tierlog.lab.cluster.ReplicaExitedException;
import org.zinnia.tierlog.lab.cluster.ReplicaObservation;
import org.zinnia.tierlog.lab.cluster.ReplicaProcesses;
import org.zinnia.tierlog.lab.cluster.ReplicaState;

/**
 * Applies and undoes one fault. Every fault has an entry in the lab's fault state while it lasts,
 * so overlapping ones compose: a replica is resumed or started only when no other fault holds it.
 */
final class FaultInjector {
  /** How long a replica keeps voting between the copy of its disk and the rollback to that copy. */
  private static final Duration ROLLBACK_SPAN = Duration.ofSeconds(2);

  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FULL_DISK_EXIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final AtomicInteger NEXT_INDEX = new AtomicInteger();

  private final LabDirectory lab;
  private final FaultAction action;
  private final List<Integer> localMembers;
  private final long seed;
  private final Consumer<String> progress;
  private final ReplicaProcesses processes;
  private final FaultStateFile faultState;
  private final ActiveFaults.Entry entry;
  private @Nullable PauseScheduler pauses;

  /**
   * Prepares a fault.
   *
   * @param members all selected members, on any host
   * @param localMembers those of them whose processes and disks this injector handles
   */
  FaultInjector(
      LabDirectory lab,
      FaultAction action,
      List<Integer> members,
      List<Integer> localMembers,
      long seed,
      Consumer<String> progress) {
    this.lab = lab;
    this.action = action;
    this.localMembers = localMembers;
    this.seed = seed;
    this.progress = progress;
    this.processes = new ReplicaProcesses(lab);
    this.faultState = new FaultStateFile(lab.getRoot());
    this.entry =
        new ActiveFaults.Entry(
            ProcessId.findCurrentProcess(),
            NEXT_INDEX.getAndIncrement(),
            getEffect(action),
            members,
            action.getLie());
  }

  void applyFault() throws IOException, InterruptedException {
    faultState.addEntry(entry);
    switch (action) {
      case CRASH -> processes.killReplicas(localMembers);
      case RESTART -> processes.stopReplicas(localMembers);
      case PAUSE -> processes.sendSignal(localMembers, Signal.STOP);
      case THROTTLE_CPU -> startPauses(PausePattern.THROTTLE_CPU);
      case STALL -> startPauses(PausePattern.STALL);
      case CUT_POWER -> cutPower();
      case CORRUPT_DISK, WIPE_DISK -> damageDisks();
      case ROLLBACK_DISK -> rollBackDisks();
      case ROTATE_KEY -> {
        for (int member : localMembers) {
          KeyRotation.rotateKeys(lab, member);
        }
      }
      default -> {
        // Replicas and clients apply the entry themselves.
      }
    }
  }

  /** Returns once the fault has no effect, and the replicas that it stopped are listening again. */
  void undoFault() throws IOException, InterruptedException {
    switch (entry.effect()) {
      case STOPPED ->
          waitUntilListening(
              LabLock.applyChange(
                  lab.getRoot(), () -> removeEntry() ? startReplicas() : List.of()));
      case PAUSED, INTERMITTENTLY_PAUSED -> {
        try {
          if (pauses != null) {
            pauses.close();
          }
        } finally {
          removeEntry();
          resumeReplicas(localMembers);
        }
      }
      case FULL_DISK -> {
        // A replica whose write has just failed may still be on its way out.
        ReplicaProcesses.waitUntilExited(
            processes.findProcesses(localMembers), FULL_DISK_EXIT_TIMEOUT);
        waitUntilListening(
            LabLock.applyChange(lab.getRoot(), () -> removeEntry() ? startReplicas() : List.of()));
      }
      default -> {
        removeEntry();
        Thread.sleep(FaultStateFile.POLL_INTERVAL);
      }
    }
  }

  private static FaultEffect getEffect(FaultAction action) {
    if (action.isLying()) {
      return FaultEffect.LYING;
    }
    return switch (action) {
      case CRASH, RESTART, CUT_POWER, CORRUPT_DISK, WIPE_DISK, ROLLBACK_DISK -> FaultEffect.STOPPED;
      case PAUSE -> FaultEffect.PAUSED;
      case THROTTLE_CPU, STALL -> FaultEffect.INTERMITTENTLY_PAUSED;
      case TRIPLE_ROUND_TRIPS -> FaultEffect.DELAYED;
      case ISOLATE -> FaultEffect.ISOLATED;
      case BLOCK_OUTBOUND -> FaultEffect.OUTBOUND_BLOCKED;
      case DROP_PACKETS -> FaultEffect.LOSSY;
      case THROTTLE_UPLOAD -> FaultEffect.THROTTLED;
      case SLOW_DISK -> FaultEffect.SLOW_DISK;
      case THROTTLE_DISK -> FaultEffect.THROTTLED_DISK;
      case HANG_DISK -> FaultEffect.HUNG_DISK;
      case FILL_DISK -> FaultEffect.FULL_DISK;
      case SKEW_CLOCK -> FaultEffect.SKEWED_CLOCK;
      case ROTATE_KEY -> FaultEffect.KEY_ROTATION;
      default -> throw new IllegalArgumentException("action " + action + " has no effect");
    };
  }

  private void startPauses(PausePattern pattern) {
    pauses =
        new PauseScheduler(
            pattern,
            localMembers,
            seed,
            (member, isPaused) -> {
              if (isPaused) {
                processes.sendSignal(List.of(member), Signal.STOP);
              } else {
                resumeReplicas(List.of(member));
              }
            });
  }

  private void cutPower() throws IOException, InterruptedException {
    processes.killReplicas(localMembers);
    long discardedBytes = 0;
    for (int member : localMembers) {
      discardedBytes += new DiskFaults(lab.getReplica(member)).discardUnsyncedWrites();
    }
    progress.accept("cut_power discarded " + discardedBytes + " unsynced bytes");
  }

  private void damageDisks() throws IOException, InterruptedException {
    processes.stopReplicas(localMembers);
    for (int member : localMembers) {
      DiskFaults disk = new DiskFaults(lab.getReplica(member));
      if (action == FaultAction.WIPE_DISK) {
        disk.deleteData();
      } else {
        disk.flipBytes(new SplittableRandom(lab.getSettings().seed() + member));
      }
    }
  }

  private void rollBackDisks() throws IOException, InterruptedException {
    Map<Integer, DiskFaults.EarlierCopy> copies = new HashMap<>();
    List<ProcessId> paused = processes.findProcesses(localMembers);
    try {
      paused.forEach(process -> process.sendSignal(Signal.STOP));
      Polling.waitUntil(
          SIGNAL_TIMEOUT,
          () ->
              paused.stream().allMatch(process -> process.readState() != ProcessId.State.RUNNING));
      for (int member : localMembers) {
        copies.put(member, new DiskFaults(lab.getReplica(member)).takeCopy());
      }
    } finally {
      resumeReplicas(localMembers);
    }
    Thread.sleep(ROLLBACK_SPAN);
    processes.stopReplicas(localMembers);
    for (Map.Entry<Integer, DiskFaults.EarlierCopy> copy : copies.entrySet()) {
      new DiskFaults(lab.getReplica(copy.getKey())).restoreCopy(copy.getValue());
    }
  }

  /** Returns false if {@code lab down} has removed the entry, so nothing may be started. */
  private boolean removeEntry() throws IOException {
    return !faultState.removeEntries(entry::equals).isEmpty();
  }

  /** Holds the lock, so that it cannot resume a replica that another fault has just paused. */
  private void resumeReplicas(List<Integer> candidates) throws IOException {
    LabLock.applyChange(
        lab.getRoot(),
        () -> {
          List<Integer> members = excludeAffected(candidates, FaultEffect.PAUSED);
          processes.sendSignal(members, Signal.CONT);
          return members;
        });
  }

  private List<Integer> startReplicas() throws IOException {
    List<Integer> started =
        processes.startReplicas(
            excludeAffected(localMembers, FaultEffect.STOPPED, FaultEffect.FULL_DISK));
    List<Integer> paused = new ArrayList<>(started);
    paused.removeAll(excludeAffected(started, FaultEffect.PAUSED));
    processes.sendSignal(paused, Signal.STOP);
    return started;
  }

  private void waitUntilListening(List<Integer> members) throws IOException, InterruptedException {
    List<Integer> pending = new ArrayList<>(members);
    if (!Polling.waitUntil(START_TIMEOUT, () -> removeListening(pending))) {
      throw new IOException(
          "members %s do not listen %d s after their start"
              .formatted(pending, START_TIMEOUT.toSeconds()));
    }
  }

  /**
   * Drops the members that listen or that a later fault has taken, and returns whether none is
   * left.
   */
  private boolean removeListening(List<Integer> pending) throws IOException {
    for (Integer member : List.copyOf(pending)) {
      ReplicaState state = ReplicaObservation.observeLocal(lab, member).state();
      // The faults are read second: a fault is recorded before it stops a replica.
      if (state.isReporting()
          || excludeAffected(
                  List.of(member), FaultEffect.STOPPED, FaultEffect.PAUSED, FaultEffect.FULL_DISK)
              .isEmpty()) {
        pending.remove(/* element */ member);
      } else if (state == ReplicaState.STOPPED) {
        throw new ReplicaExitedException(lab.getReplica(member));
      }
    }
    return pending.isEmpty();
  }

  private List<Integer> excludeAffected(List<Integer> members, FaultEffect... effects)
      throws IOException {
    ActiveFaults faults = faultState.readFaults();
    return members.stream()
        .filter(
            member -> Arrays.stream(effects).noneMatch(effect -> faults.hasEffect(effect, member)))
        .toList();
  }
}
