package org.zinnia.tierlog.lab.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.cluster.ReplicaProvisioner;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.training.TrainingLoad;

/** Runs the {@link TrainingLoad} with the lab's hooks. Its argument is a scratch directory. */
public final class LabTrainingRun {
  private LabTrainingRun() {}

  public static void main(String[] arguments) throws IOException {
    LabDirectory lab =
        LabCreator.createLab(
            Path.of(arguments[0]),
            LabOptions.createLocal(
                TrainingLoad.MEMBER_COUNT, TrainingLoad.COMMITTEE_COUNT, NetworkProfile.LOCAL));
    List<ReplicaConfig> configs = new ArrayList<>();
    for (int member : lab.getMembers()) {
      ReplicaProvisioner.provisionReplica(lab, member, null);
      Files.createDirectories(lab.getReplica(member).getSyncedSizeDirectory());
      configs.add(ReplicaConfig.read(lab.getReplica(member).getConfigFile()));
    }
    TrainingLoad.runCluster(configs, member -> new LabReplica(lab.getRoot(), member).startServer());
  }
}
