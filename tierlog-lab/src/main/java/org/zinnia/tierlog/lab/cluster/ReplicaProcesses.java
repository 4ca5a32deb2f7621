package org.zinnia.tierlog.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.lab.cluster.ProcessId.Signal;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/**
 * Starts, signals and stops the replica processes of a lab on this machine. All state is in the lab
 * directory, so any later command finds the processes of an earlier one. Thread-safe.
 */
public final class ReplicaProcesses {
  static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CLEAN_STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(2);

  private final LabDirectory lab;

  public ReplicaProcesses(LabDirectory lab) {
    this.lab = lab;
  }

  /** Returns the member's process, unless it has exited. */
  public Optional<ProcessId> findProcess(int member) throws IOException {
    try {
      return Optional.of(Json.readFile(lab.getReplica(member).getProcessFile(), ProcessId.class))
          .filter(process -> !process.hasExited());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IllegalArgumentException _) {
      // The file is replaced atomically, so only a power loss, which ended the process, tears it.
      return Optional.empty();
    }
  }

  public List<ProcessId> findProcesses(Collection<Integer> members) throws IOException {
    List<ProcessId> processes = new ArrayList<>();
    for (int member : members) {
      findProcess(member).ifPresent(processes::add);
    }
    return processes;
  }

  /** Starts those of {@code members} that are not running, and returns them. */
  public List<Integer> startReplicas(Collection<Integer> members) throws IOException {
    return members.isEmpty() ? List.of() : startReplicas(members, /* startsSlowly= */ false);
  }

  /**
   * Like {@link #startReplicas(Collection)}, with a slow {@link StartupClock} if {@code
   * startsSlowly}.
   */
  List<Integer> startReplicas(Collection<Integer> members, boolean startsSlowly)
      throws IOException {
    return LabLock.applyChange(
        lab.getRoot(),
        () -> {
          List<Integer> startedMembers = new ArrayList<>();
          List<String> javaCommand = new ArrayList<>(ReplicaRuntime.readJavaCommand(lab));
          javaCommand.add("-D" + StartupClock.SLOW_START_PROPERTY + "=" + startsSlowly);
          for (int member : members) {
            if (findProcess(member).isEmpty()) {
              startReplica(lab.getReplica(member), javaCommand);
              startedMembers.add(member);
            }
          }
          return startedMembers;
        });
  }

  /** Returns whether the member's replica listens, or has exited, before a timeout. */
  boolean waitUntilStarted(int member) throws IOException, InterruptedException {
    return Polling.waitUntil(
        START_TIMEOUT,
        () ->
            Files.exists(lab.getReplica(member).getReportFile()) || findProcess(member).isEmpty());
  }

  /** Resumes the {@link StartupClock} of those of {@code members} that are running. */
  void resumeClocks(Collection<Integer> members) throws IOException {
    for (int member : members) {
      if (findProcess(member).isPresent()) {
        Files.writeString(lab.getReplica(member).getResumeFile(), "");
      }
    }
  }

  public void sendSignal(Collection<Integer> members, Signal signal) throws IOException {
    findProcesses(members).forEach(process -> process.sendSignal(signal));
  }

  /** Sends SIGKILL, and returns once the processes have released their files and ports. */
  public void killReplicas(Collection<Integer> members) throws IOException, InterruptedException {
    killProcesses(findProcesses(members));
  }

  /** Sends SIGTERM, then SIGKILL to any process that does not exit in time. */
  public void stopReplicas(Collection<Integer> members) throws IOException, InterruptedException {
    List<ProcessId> processes = findProcesses(members);
    for (ProcessId process : processes) {
      process.sendSignal(Signal.TERM);
      process.sendSignal(Signal.CONT);
    }
    waitUntilExited(processes, CLEAN_STOP_TIMEOUT);
    killProcesses(processes);
  }

  /** Returns whether all {@code processes} exited before the timeout. */
  public static boolean waitUntilExited(List<ProcessId> processes, Duration timeout)
      throws IOException, InterruptedException {
    return Polling.waitUntil(timeout, () -> processes.stream().allMatch(ProcessId::hasExited));
  }

  private static void killProcesses(List<ProcessId> processes)
      throws IOException, InterruptedException {
    processes.forEach(process -> process.sendSignal(Signal.KILL));
    Checks.checkState(
        waitUntilExited(processes, KILL_TIMEOUT),
        "a replica still runs %d s after SIGKILL",
        KILL_TIMEOUT.toSeconds());
  }

  /** The replica gets its own session, so signals to the command's terminal or group miss it. */
  private void startReplica(ReplicaDirectory replica, List<String> javaCommand) throws IOException {
    FileTrees.deleteTree(replica.getRunDirectory());
    Files.createDirectories(replica.getSyncedSizeDirectory());
    ReplicaExitedException.markStart(replica);
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(javaCommand);
    // Native libraries are unpacked into this directory, and SIGKILL would leave them in /tmp.
    command.add("-Djava.io.tmpdir=" + replica.getRunDirectory());
    command.addAll(
        List.of(
            ReplicaRuntime.MAIN_CLASS,
            lab.getRoot().toString(),
            Integer.toString(replica.member())));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(replica.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(replica.getLogFile().toFile()));
    JvmSizing.ENVIRONMENT.forEach(builder.environment()::putIfAbsent);
    Process process = builder.start();
    try {
      Optional<ProcessId> id = ProcessId.findProcess(process.pid());
      if (id.isPresent()) {
        Json.writeFile(replica.getProcessFile(), id.get());
      }
    } catch (IOException e) {
      // No later command could find this process.
      process.destroyForcibly();
      throw e;
    }
  }
}
