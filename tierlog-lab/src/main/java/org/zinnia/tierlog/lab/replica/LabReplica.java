package org.zinnia.tierlog.lab.replica;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.FaultStateFile;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabLauncher;
import org.zinnia.tierlog.lab.cluster.ReplicaDirectory;
import org.zinnia.tierlog.lab.cluster.ReplicaReport;
import org.zinnia.tierlog.lab.cluster.ReportFile;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ReplicaProcess;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.transport.TrafficCounters;

/** The main class of a lab replica. Its arguments are the lab directory and the member id. */
public final class LabReplica {
  private final ReplicaDirectory directory;
  private final ReplicaConfig config;
  private final FaultStateFile faultState;
  private final LabHooks hooks;
  private final AtomicReference<@Nullable ReplicaServer> currentServer = new AtomicReference<>();

  /** Present if the replica owns its process, in a packed lab. */
  private @Nullable CpuPriority priority;

  LabReplica(Path labRoot, int member) throws IOException {
    directory = LabDirectory.resolveReplica(labRoot, member);
    config = ReplicaConfig.read(directory.getConfigFile());
    faultState = new FaultStateFile(labRoot);
    hooks =
        new LabHooks(
            labRoot,
            directory,
            config.dataDirectory(),
            LabDirectory.readSettings(labRoot).selectEmulatedNetwork());
    hooks.setFaults(faultState.readFaults());
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (Boolean.getBoolean("tierlog.lab.nativeDigests")) {
      AmazonCorrettoCryptoProvider.install();
    }
    LabReplica replica = new LabReplica(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    if (Boolean.getBoolean(LabLauncher.PACKED_PROPERTY)) {
      replica.priority = new CpuPriority(replica.directory.member());
    }
    replica.startMonitor();
    System.exit(ReplicaProcess.run(replica.config, replica.hooks, replica.currentServer::set));
  }

  /** Starts the replica inside a process that it does not own. */
  ReplicaServer startServer() throws IOException {
    startMonitor();
    ReplicaServer server = ReplicaServer.start(config, hooks);
    currentServer.set(server);
    return server;
  }

  private void startMonitor() {
    Thread.ofPlatform().daemon().name("lab-monitor").start(this::runMonitor);
  }

  /** The file shows that the server listens. Until then, a fault may be blocking its start. */
  private RandomAccessFile openReportFile() throws IOException, InterruptedException {
    while (currentServer.get() == null) {
      Thread.sleep(FaultStateFile.POLL_INTERVAL);
      hooks.setFaults(faultState.readFaults());
    }
    return new RandomAccessFile(directory.getReportFile().toFile(), "rw");
  }

  /** Follows the fault state and publishes the status, until the process exits. */
  private void runMonitor() {
    try (RandomAccessFile reportFile = openReportFile()) {
      ReplicaStatus writtenStatus = null;
      long writtenAtMs = 0;
      while (true) {
        hooks.setFaults(faultState.readFaults());
        ReplicaServer server = Objects.requireNonNull(currentServer.get());
        ReplicaStatus status = server.getStatus();
        if (priority != null) {
          priority.followRole(status);
        }
        long nowMs = System.currentTimeMillis();
        if (!status.equals(writtenStatus)
            || Math.abs(nowMs - writtenAtMs) >= ReportFile.REFRESH_INTERVAL_MS) {
          ReportFile.writeContent(
              reportFile,
              new ReportFile.Content(
                  nowMs,
                  ReplicaReport.create(status),
                  server.getTrafficCounters().getTotal(TrafficCounters.Direction.SENT)));
          writtenStatus = status;
          writtenAtMs = nowMs;
          hooks.flushTrace();
        }
        Thread.sleep(FaultStateFile.POLL_INTERVAL);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
