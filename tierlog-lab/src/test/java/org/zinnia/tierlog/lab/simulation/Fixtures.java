package org.zinnia.tierlog.lab.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Clusters and hooks that several simulation tests use. */
final class Fixtures {
  static final long SEED = 1;

  private Fixtures() {}

  /** Starts every machine, and a client at each of the given members. */
  static Cluster startCluster(
      ClusterSpec spec,
      Function<Cluster, List<? extends Observer>> observers,
      int... clientMembers) {
    Cluster cluster = new Cluster(spec, SEED);
    observers.apply(cluster).forEach(cluster::addObserver);
    cluster.getMachines().forEach(Machine::startProcess);
    for (int index = 0; index < clientMembers.length; index++) {
      cluster.addClient(new StreamId(clientMembers[index], index), 100, 0);
    }
    return cluster;
  }

  static List<Machine> getMachines(Cluster cluster, int... indexes) {
    return Arrays.stream(indexes).mapToObj(cluster.getMachines()::get).toList();
  }

  /** Cuts {@code side} off from the other machines, and returns the action that heals the cut. */
  static Runnable partition(Cluster cluster, List<Machine> side) {
    List<Machine> others =
        cluster.getMachines().stream().filter(machine -> !side.contains(machine)).toList();
    List<Runnable> undos =
        List.of(
            cluster.getNetwork().blockLinks(side, others),
            cluster.getNetwork().blockLinks(others, side));
    return () -> undos.forEach(Runnable::run);
  }

  /** Gives every machine the same hooks, and still counts it as honest. */
  static ClusterSpec addHooks(ClusterSpec spec, ServerHooks hooks) {
    ClusterSpec result = spec;
    for (int member = 0; member < spec.memberCount(); member++) {
      result = result.withMachine(member, new ClusterSpec.MachineSpec(member, hooks, true));
    }
    return result;
  }

  static ServerHooks rewriteMessages(UnaryOperator<PeerMessage> rewriter) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> network.multicast(members, rewriter.apply(message));
      }
    };
  }

  static NetworkProfile readContinentalNetwork() {
    try {
      return NetworkProfile.readFile(Path.of("../networks/continental.json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the record that adds member 4 to a cluster of four. */
  static GovernanceRecord signFifthMember(Cluster cluster) {
    ClusterSpec spec = cluster.getSpec();
    Epoch epoch = cluster.getEpoch(0);
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            Limits.MAX_COUNTER,
            List.of(new MemberChange(4, SimulatedKeys.createMember(spec, 4, 1))),
            List.of(),
            1,
            spec.parameters());
    Bytes message = proposal.createMessage(epoch.getClusterId());
    Map<Integer, Bytes> signatures =
        Stream.of(0, 1, 2)
            .collect(
                Collectors.toMap(
                    signer -> signer,
                    signer ->
                        SimulatedKeys.findVoteSigner(signer, epoch.getConfiguration())
                            .sign(message)));
    return GovernanceRecord.assemble(epoch, proposal, signatures);
  }
}
