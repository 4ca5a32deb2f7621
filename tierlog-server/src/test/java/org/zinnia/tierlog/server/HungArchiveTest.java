package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import com.google.common.reflect.Reflection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.Archive;
import org.zinnia.tierlog.storage.ArchiveDirectory;
import org.zinnia.tierlog.storage.ArchiveLocation;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungArchiveTest {
  private final Semaphore mountPermit = new Semaphore(1);

  /** Bug 43: fails unless {@link ReplicaServer} installs {@link TimedArchiveReads}. */
  @Test
  void aServerTimesOutReadsOfItsArchive(@TempDir Path directory) throws Exception {
    TestCluster cluster = new TestCluster(directory);
    ArchiveLocation location =
        createBlockingLocation(Files.createDirectory(directory.resolve("archive")));
    ReplicaConfig config = cluster.getConfig(0).withArchive(new ArchiveConfig(location, 2));
    archiveSegments(config, cluster.getEpoch().getGenesis());

    try (ReplicaServer server = ReplicaServer.start(config, ServerHooks.NONE)) {
      waitUntil("the archive is checked", () -> server.findArchiveFailure().isEmpty());
      mountPermit.acquire();
      try {
        waitUntil("the hang is reported", () -> server.findArchiveFailure().isPresent());
        assertThat(server.findArchiveFailure().orElseThrow()).contains("a read has taken more");
      } finally {
        mountPermit.release();
      }
      waitUntil("the archive is back", () -> server.findArchiveFailure().isEmpty());
    }
  }

  /** Returns a location whose archives block while the test holds {@link #mountPermit}. */
  private ArchiveLocation createBlockingLocation(Path path) {
    ArchiveLocation location = new ArchiveDirectory(path);
    return Reflection.newProxy(
        ArchiveLocation.class,
        (_, method, arguments) -> {
          Object result = method.invoke(location, arguments);
          return result instanceof Archive archive ? createBlockingArchive(archive) : result;
        });
  }

  private Archive createBlockingArchive(Archive archive) {
    return Reflection.newProxy(
        Archive.class,
        (_, method, arguments) -> {
          mountPermit.acquire();
          mountPermit.release();
          return method.invoke(archive, arguments);
        });
  }

  private static void archiveSegments(ReplicaConfig config, Genesis genesis) throws Exception {
    DataDirectory.format(config.dataDirectory(), genesis, config.member());
    TieredDisk disk = config.openDisk();
    StoreOptions options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
    try (SegmentStore store =
        SegmentStore.open(disk, genesis.computeClusterId(), config.member(), options)) {
      for (int count = 0; count < 4; count++) {
        store.appendRecoveryMarker(RecoveryMarker.NONE);
      }
      store.sync();
      Archiver archiver = new Archiver(disk, 2, 1 << 20);
      while (archiver.runStep()) {}
    }
    assertThat(disk.needsArchive()).isTrue();
  }
}
