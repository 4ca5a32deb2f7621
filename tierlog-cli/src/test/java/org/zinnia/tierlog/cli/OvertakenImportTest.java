package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;

/** Bug 1254: the source of an import is pruned after the command has read its horizon. */
class OvertakenImportTest {
  @TempDir Path directory;
  private final AtomicBoolean isPruningDue = new AtomicBoolean();

  /** The command asks the cluster for its epochs after it has opened the source. */
  private final class PruningInterceptor implements ServerInterceptor {
    @Override
    public synchronized <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (isPruningDue.getAndSet(false)) {
        try {
          Files.move(directory.resolve("source"), directory.resolve("earlier"));
          Files.move(directory.resolve("later"), directory.resolve("source"));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return next.startCall(call, headers);
    }
  }

  @Test
  void continuesFromTheNewHorizon() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      cluster.applyChanges("--parameter retention_s=2");
      waitForHorizonAbove(cluster, 3, 0);
      cluster.stopReplica(3);
      Path source = Files.move(cluster.getDataDirectory(3), directory.resolve("source"));
      waitForHorizonAbove(cluster, 2, readHorizonHeight(source));
      cluster.setInterceptor(new PruningInterceptor());
      for (int member = 0; member < 3; member++) {
        cluster.stopReplica(member);
      }
      Path later = Files.move(cluster.getDataDirectory(2), directory.resolve("later"));
      long laterHeight = readHorizonHeight(later);
      cluster.startReplica(0);
      Path configFile =
          Files.writeString(
              directory.resolve("replica.toml"),
              """
              member = 3
              genesis_file = "%s"
              key_directory = "%s"
              data_directory = "%s"
              """
                  .formatted(
                      cluster.getGenesisFile(),
                      cluster.getKeyDirectory(3),
                      cluster.getDataDirectory(3)));
      isPruningDue.set(true);

      CommandResult.runCommand("archive import --config %s --archive %s", configFile, source)
          .assertSuccess();

      assertThat(readHorizonHeight(cluster.getDataDirectory(3))).isEqualTo(laterHeight);
    }
  }

  private static void waitForHorizonAbove(GovernanceCluster cluster, int member, long height)
      throws IOException, InterruptedException {
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> readHorizonHeight(cluster.getDataDirectory(member)) > height))
        .isTrue();
  }

  private static long readHorizonHeight(Path dataDirectory) {
    Horizon horizon = SegmentStore.findHorizon(new FileDisk(dataDirectory));
    return horizon == null ? 0 : horizon.getHeight();
  }
}
