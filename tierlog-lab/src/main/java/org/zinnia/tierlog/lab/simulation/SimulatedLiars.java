package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.lab.liar.Deviation;
import org.zinnia.tierlog.lab.liar.Liar;
import org.zinnia.tierlog.lab.liar.LiarEnvironment;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** The liars of one simulated cluster, and a count of what they have done. */
final class SimulatedLiars implements LiarEnvironment {
  private final List<Lie> lies;
  private final List<Integer> members;
  private final List<Liar> liars = new ArrayList<>();
  private final Map<Deviation, Long> deviationCounts = new EnumMap<>(Deviation.class);
  private ClusterSpec spec;

  /** Chooses the liars among the members of {@code honestSpec}. They are honest until told. */
  SimulatedLiars(LiarPlan plan, ClusterSpec honestSpec, long seed) {
    this(
        plan.lies(),
        plan.chooseMembers(
            Epoch.createFirst(SimulatedKeys.createGenesis(honestSpec, seed), SimulatedKeys.CRYPTO)),
        honestSpec);
  }

  SimulatedLiars(List<Lie> lies, List<Integer> members, ClusterSpec honestSpec) {
    this.lies = lies;
    this.members = members;
    this.spec = honestSpec;
    for (int member : members) {
      liars.add(new Liar(member, this));
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, liars.getLast(), false));
    }
  }

  /** Returns the cluster with the liars' hooks in it. */
  ClusterSpec getSpec() {
    return spec;
  }

  List<Integer> getMembers() {
    return members;
  }

  Map<Deviation, Long> getDeviationCounts() {
    return deviationCounts;
  }

  void setLying(boolean isLying) {
    Set<Lie> activeLies = isLying ? Set.copyOf(lies) : Set.of();
    liars.forEach(liar -> liar.setLies(activeLies, Set.copyOf(members)));
  }

  @Override
  public ReplicaKeys loadKeys(int member, Crypto crypto) {
    Checks.checkState(members.contains(member), "a liar asks for honest member %d's keys", member);
    return SimulatedKeys.createReplicaKeys(member);
  }

  @Override
  public Signer loadClientSigner(int member, Crypto crypto) {
    return SimulatedKeys.createClientSigner(member);
  }

  @Override
  public Disk createTwinDisk() {
    return new MemoryDisk();
  }

  @Override
  public void onDeviation(Deviation deviation) {
    deviationCounts.merge(deviation, 1L, Long::sum);
  }
}
