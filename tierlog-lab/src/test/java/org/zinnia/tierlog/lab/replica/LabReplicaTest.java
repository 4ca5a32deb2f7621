package org.zinnia.tierlog.lab.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.ActiveFaults;
import org.zinnia.tierlog.lab.cluster.FaultEffect;
import org.zinnia.tierlog.lab.cluster.FaultStateFile;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.ReplicaProvisioner;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.server.ReplicaServer;

class LabReplicaTest {
  /** Bug 285. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void opensItsStoreOnceTheHangOfItsDiskHasEnded(@TempDir Path directory) throws Exception {
    LabDirectory lab =
        LabCreator.createLab(directory, LabOptions.createLocal(4, 1, NetworkProfile.LOCAL));
    ReplicaProvisioner.provisionReplica(lab, 0, null);
    Files.createDirectories(lab.getReplica(0).getSyncedSizeDirectory());
    FaultStateFile faults = new FaultStateFile(directory);
    ProcessId owner = ProcessId.findProcess(ProcessHandle.current().pid()).orElseThrow();
    faults.addEntry(new ActiveFaults.Entry(owner, 0, FaultEffect.HUNG_DISK, List.of(0), null));
    LabReplica replica = new LabReplica(directory, 0);

    faults.removeEntries(_ -> true);

    try (ReplicaServer _ = replica.startServer()) {
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> Files.exists(lab.getReplica(0).getReportFile())))
          .isTrue();
    }
  }
}
