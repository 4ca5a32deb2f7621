package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabObserver;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.ShutdownHook;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Runs one fault schedule on a lab. Each fault has its own thread, so a slow one delays no other.
 * Whatever is in force is undone by {@link #finish}, and also when the JVM is told to exit.
 */
public final class FaultRunner implements AutoCloseable {
  /** With several hosts, every host has read the roles this long before any of them acts. */
  private static final long RESOLUTION_LEAD_NS = 1_000_000_000;

  /** A fault that starts at most this late still lasts for its whole duration. */
  private static final long MAX_LATENESS_NS = 500_000_000;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final LabDirectory lab;
  private final List<Fault> faults;
  private final List<Integer> localMembers;
  private final long seed;
  private final Consumer<String> progress;
  private final CountDownLatch finishRequested = new CountDownLatch(1);
  private final Queue<AppliedFault> appliedFaults = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  /** Completes when every fault has been undone or skipped. */
  private volatile CompletableFuture<Void> completion = CompletableFuture.allOf();

  private final ShutdownHook shutdownHook = ShutdownHook.register(this::finish);

  private FaultRunner(
      LabDirectory lab,
      List<Fault> faults,
      List<Integer> localMembers,
      long seed,
      Consumer<String> progress) {
    this.lab = lab;
    this.faults = faults;
    this.localMembers = localMembers;
    this.seed = seed;
    this.progress = progress;
  }

  /** Validates the schedule, for all replicas that this machine has. */
  public static FaultRunner create(
      LabDirectory lab, FaultSchedule schedule, long seed, Consumer<String> progress)
      throws IOException {
    return createForMembers(lab, schedule, lab.getLocalMembers(), seed, progress);
  }

  /**
   * Validates the schedule. The runner will touch only the processes and disks of {@code
   * localMembers}.
   *
   * @param seed determines {@code third:random} and the times of stalls
   */
  public static FaultRunner createForMembers(
      LabDirectory lab,
      FaultSchedule schedule,
      List<Integer> localMembers,
      long seed,
      Consumer<String> progress)
      throws IOException {
    for (Fault fault : schedule.faults()) {
      Checks.checkArgument(
          fault.action() != FaultAction.ROTATE_KEY || !lab.hasSeveralHosts(),
          "action %s needs a quorum's current keys, and so a lab on one machine",
          fault.action());
      Checks.checkArgument(
          fault.action() != FaultAction.TRIPLE_ROUND_TRIPS || lab.getSettings().isEmulated(),
          "action %s needs a lab that emulates its network",
          fault.action());
      if (fault.selector() instanceof FaultSelector.Members(List<Integer> members)) {
        members.forEach(
            member ->
                Checks.checkRange(
                    "a member in selector " + fault.selector(),
                    member,
                    0,
                    lab.getMemberCount() - 1));
      }
    }
    List<Fault> faults =
        schedule.faults().stream().sorted(Comparator.comparingDouble(Fault::atS)).toList();
    warmUpFaults(lab, faults);
    return new FaultRunner(lab, faults, localMembers, seed, progress);
  }

  /**
   * Loads the code that signals and resolves roles, which would delay the first fault by a second
   * or two.
   */
  private static void warmUpFaults(LabDirectory lab, List<Fault> faults) throws IOException {
    if (!faults.isEmpty()) {
      ProcessId.findCurrentProcess().sendSignal(ProcessId.Signal.CONT);
    }
    if (faults.stream()
        .anyMatch(
            fault ->
                fault.selector() instanceof FaultSelector.Role role
                    && role != FaultSelector.Role.ALL)) {
      new LabObserver(lab).readRoles();
    }
  }

  /**
   * Starts the schedule, whose time 0 is {@code startNs} on the scale of {@link System#nanoTime}.
   */
  public void start(long startNs) {
    completion =
        CompletableFuture.runAsync(
            () -> startFaults(startNs), Thread.ofPlatform().name("lab-fault-schedule")::start);
  }

  /** Waits until every fault has been undone, but no longer than {@code timeoutNs}. */
  public void waitUntilDone(long timeoutNs) {
    completion.copy().completeOnTimeout(null, timeoutNs, TimeUnit.NANOSECONDS).join();
  }

  /**
   * Undoes the faults in force, skips those that have not started, and returns the rest by start.
   */
  public List<AppliedFault> finish() {
    finishRequested.countDown();
    completion.join();
    return appliedFaults.stream().sorted(Comparator.comparingLong(AppliedFault::startUs)).toList();
  }

  /** Finishes, and throws if any fault could not be resolved, applied or undone. */
  @Override
  public void close() throws IOException {
    finish();
    shutdownHook.close();
    if (!failures.isEmpty()) {
      throw new IOException(String.join("\n", failures));
    }
  }

  private void startFaults(long startNs) {
    long joinNs = System.nanoTime();
    SelectorResolver resolver =
        new SelectorResolver(
            lab.getMemberCount(), lab.hasSeveralHosts(), seed, new LabObserver(lab)::readRoles);
    try (ExecutorService workers = Executors.newCachedThreadPool()) {
      for (Fault fault : faults) {
        long dueNs = startNs + convertToNs(fault.atS());
        // A host that joins late ends each fault when the other hosts do.
        long missedNs = joinNs - dueNs > MAX_LATENESS_NS ? joinNs - dueNs : 0;
        long durationNs = convertToNs(fault.durationS()) - missedNs;
        if (durationNs < 0) {
          progress.accept(
              "%s at %s s is skipped, because it has ended".formatted(fault.action(), fault.atS()));
          continue;
        }
        runStep(
            fault,
            () -> {
              if (waitUntilDue(dueNs - (lab.hasSeveralHosts() ? RESOLUTION_LEAD_NS : 0))) {
                List<Integer> members = resolver.resolveSelector(fault.selector());
                workers.execute(
                    () -> runStep(fault, () -> runFault(fault, members, startNs, durationNs)));
              }
            });
      }
    }
  }

  private void runFault(Fault fault, List<Integer> members, long startNs, long durationNs)
      throws InterruptedException {
    FaultInjector injector =
        new FaultInjector(
            lab,
            fault.action(),
            members,
            members.stream().filter(localMembers::contains).toList(),
            seed,
            progress);
    if (!waitUntilDue(startNs + convertToNs(fault.atS()))) {
      return;
    }
    progress.accept("%s starts on members %s".formatted(fault.action(), members));
    long faultStartNs = System.nanoTime();
    runStep(
        fault,
        () -> {
          injector.applyFault();
          finishRequested.await(durationNs, TimeUnit.NANOSECONDS);
        });
    runStep(fault, injector::undoFault);
    appliedFaults.add(
        new AppliedFault(
            fault, members, (faultStartNs - startNs) / 1000, (System.nanoTime() - startNs) / 1000));
    progress.accept("%s has ended on members %s".formatted(fault.action(), members));
  }

  /** Returns false if the run finishes first. */
  private boolean waitUntilDue(long dueNs) throws InterruptedException {
    return !finishRequested.await(dueNs - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void runStep(Fault fault, Step step) {
    try {
      step.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      failures.add("%s %s failed: %s".formatted(fault.action(), fault.selector(), e.getMessage()));
    }
  }

  private static long convertToNs(@Nullable Double seconds) {
    return seconds == null ? Long.MAX_VALUE : Math.round(seconds * 1e9);
  }
}
