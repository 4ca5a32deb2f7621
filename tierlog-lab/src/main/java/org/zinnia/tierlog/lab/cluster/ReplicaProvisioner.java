package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.server.ClockReferenceFile;
import org.zinnia.tierlog.server.ConfirmedDateFile;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/** Gives a replica its data directory and its config, before its first start on this machine. */
public final class ReplicaProvisioner {
  private ReplicaProvisioner() {}

  /**
   * Never formats a replica that has a config: if its data is gone, it has voted before and must
   * recover from its peers. The lab generated the keys itself, so they are not verified.
   */
  public static void provisionReplica(LabDirectory lab, int member, @Nullable Path dataRoot)
      throws IOException {
    ReplicaDirectory replica = lab.getReplica(member);
    Path configuredPath =
        dataRoot == null
            ? Path.of("data")
            : dataRoot.toAbsolutePath().normalize().resolve("replica-" + member);
    Path dataDirectory = replica.root().resolve(configuredPath);
    if (replica.isLocal()) {
      Checks.checkArgument(
          dataRoot == null || dataDirectory.equals(replica.findDataDirectory()),
          "--data-root is %s, but the data of member %d is in %s",
          String.valueOf(dataRoot),
          member,
          replica.findDataDirectory());
      return;
    }
    DataDirectory.format(dataDirectory, lab.getGenesis(), member);
    Member description = lab.getGenesis().members().get(member);
    new ReplicaConfig(
            member,
            replica.root().relativize(lab.getGenesisFile()),
            replica.root().relativize(replica.getKeyDirectory()),
            configuredPath)
        .withListenAddresses(
            chooseListenAddress(description.peerAddress()),
            chooseListenAddress(description.clientAddress()),
            null)
        .withSegmentMib(lab.getSettings().selectSegmentMib())
        .write(replica.getConfigFile());
  }

  /**
   * Makes the next start trust this host's clock, so that a lab resumes at any age, and after its
   * virtual machine was paused. An emptied disk stays empty.
   */
  static void confirmDate(ReplicaDirectory replica) throws IOException {
    ClockReferenceFile.deleteFiles(ReplicaConfig.read(replica.getConfigFile()));
    Path dataDirectory = replica.findDataDirectory();
    if (Files.isDirectory(dataDirectory)) {
      try (Stream<Path> files = Files.list(dataDirectory)) {
        if (files.findAny().isPresent()) {
          Files.writeString(
              dataDirectory.resolve(ConfirmedDateFile.NAME), LocalDate.now(ZoneOffset.UTC) + "\n");
        }
      }
    }
  }

  /** Makes later starts of a provisioned replica serve metrics on its host. */
  static void enableMonitoring(LabDirectory lab, int member, int port) throws IOException {
    Path file = lab.getReplica(member).getConfigFile();
    String host = lab.getGenesis().members().get(NodeIds.getOwner(member)).clientAddress().host();
    ReplicaConfig.setMonitoringListenAddress(file, chooseListenAddress(new Address(host, port)));
  }

  /**
   * A host's own name often resolves to a loopback address there, which no other host can reach.
   */
  private static Address chooseListenAddress(Address address) {
    boolean isExact = address.host().matches("[0-9.]+|localhost");
    return isExact ? address : new Address("0.0.0.0", address.port());
  }
}
