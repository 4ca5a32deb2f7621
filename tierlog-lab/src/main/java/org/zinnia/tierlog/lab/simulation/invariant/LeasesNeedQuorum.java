package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A process with an empty data directory commits a block only after a proposal has carried its
 * nonce, or a quorum of witnesses has confirmed the term. It holds while the voters do not change,
 * and until the first recovery plan.
 */
public final class LeasesNeedQuorum implements Invariant {
  private final Cluster cluster;
  private final Set<Machine> emptiedMachines = new HashSet<>();
  private final Map<Integer, Evidence> evidenceByMember = new HashMap<>();
  private boolean hasPlan;

  /** What has been sent by and to a process that needs its first lease. */
  private record Evidence(Set<Nonce> nonces, BitSet witnesses) {}

  public LeasesNeedQuorum(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    if (loss == DiskLoss.EMPTIED) {
      emptiedMachines.add(machine);
    } else {
      emptiedMachines.remove(machine);
    }
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    evidenceByMember.remove(machine.getMember());
    if (emptiedMachines.remove(machine)) {
      evidenceByMember.put(machine.getMember(), new Evidence(new HashSet<>(), new BitSet()));
    }
  }

  @Override
  public void onRecoveryPlan(Machine machine, RecoveryPlan plan) {
    hasPlan = true;
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    Evidence own = evidenceByMember.get(machine.getMember());
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.NonceRequest request) when own != null ->
          own.nonces().add(request.nonce());
      case PeerMessage.Agreement(EngineMessage.RecoveryQuery query) when own != null ->
          own.nonces().add(query.nonce());
      case PeerMessage.FreshnessQuery query when own != null -> own.nonces().add(query.nonce());
      case PeerMessage.TermNotice _ ->
          members.stream()
              .map(evidenceByMember::get)
              .filter(Objects::nonNull)
              .forEach(evidence -> evidence.witnesses().set(machine.getMember()));
      default -> {}
    }
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    if (proposal.getEngine().isTopLayer()) {
      evidenceByMember
          .values()
          .removeIf(
              evidence -> proposal.getNonces().stream().anyMatch(evidence.nonces()::contains));
    }
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    Proposal block = contents.block().proposal();
    onProposalAppended(machine, block);
    Evidence evidence = evidenceByMember.remove(machine.getMember());
    if (evidence == null || hasPlan) {
      return;
    }
    // What liars send is not observed.
    long witnessCount =
        evidence.witnesses().cardinality()
            + cluster.getMachines().stream().filter(other -> !other.isHonest()).count();
    int size = cluster.getValidators(block.getEngine()).getSize();
    if (3 * witnessCount < 2L * size) {
      throw createViolation(
          "%s commits %s after %d of %d witnesses have answered",
          machine, block, witnessCount, size);
    }
  }
}
