package org.zinnia.tierlog.server.training;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.monitoring.MonitoringServer;
import org.zinnia.tierlog.server.runtime.Logging;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;

/** Runs the {@link TrainingLoad} on the loopback interface. Its argument is a scratch directory. */
public final class TrainingRun {
  private static final String HOST = LoopbackHosts.chooseHost();

  private static final long OPENING_BALANCE = 1_000_000;

  private final Path directory;
  private final Set<Address> usedAddresses = new HashSet<>();

  private TrainingRun(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException {
    new TrainingRun(Path.of(arguments[0])).runCluster();
  }

  private void runCluster() throws IOException {
    List<ReplicaConfig> configs = createConfigs();
    Logging.startServerLog(configs.getFirst().logFormat(), 0);
    try (MonitoringServer monitoring =
        new MonitoringServer(findFreeAddress(), 0, configs.getFirst().dataDirectory())) {
      TrainingLoad.runCluster(
          configs,
          member -> {
            ReplicaServer server = ReplicaServer.start(configs.get(member), ServerHooks.NONE);
            monitoring.setReplica(server);
            return server;
          });
    } finally {
      Logging.stopServerLog();
    }
  }

  private List<ReplicaConfig> createConfigs() throws IOException {
    Path genesisFile = directory.resolve("genesis.json");
    List<ReplicaConfig> configs = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (int member = 0; member < TrainingLoad.MEMBER_COUNT; member++) {
      Path keyDirectory = directory.resolve("keys-" + member);
      Path configFile = directory.resolve("replica-" + member + ".toml");
      new ReplicaConfig(member, genesisFile, keyDirectory, directory.resolve("data-" + member))
          .write(configFile);
      configs.add(ReplicaConfig.read(configFile));
      MemberProfile profile =
          new MemberProfile(
              "bank-" + member, "local", findFreeAddress(), findFreeAddress(), 1, OPENING_BALANCE);
      members.add(KeyGenerator.generateMember(profile, keyDirectory, Crypto.createNative()));
    }
    Parameters parameters = Parameters.derive(1, 2, TrainingLoad.COMMITTEE_COUNT);
    Genesis genesis =
        new Genesis("training", Hash.ZERO, TrainingLoad.COMMITTEE_COUNT, parameters, members);
    GenesisFile.write(genesisFile, genesis);
    configs.forEach(
        config -> DataDirectory.format(config.dataDirectory(), genesis, config.member()));
    return configs;
  }

  private Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      Address address = new Address(HOST, socket.getLocalPort());
      return usedAddresses.add(address) ? address : findFreeAddress();
    }
  }
}
