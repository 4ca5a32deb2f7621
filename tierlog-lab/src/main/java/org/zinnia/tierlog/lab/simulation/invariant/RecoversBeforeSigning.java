package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * After a start, a replica signs in an engine only once it holds a proposal with its nonce, there
 * or in tier 2 of an earlier epoch. Unless its data directory was emptied or restored since the
 * last such proposal, the answers of its witnesses are enough. Otherwise it may sign only what
 * enough others have, or, in a later round than the one it assumes, under a plan that names its
 * nonce or in a lane that has lost its quorum of disks.
 */
public final class RecoversBeforeSigning implements Invariant {
  private final Cluster cluster;
  private final Map<Machine, Incarnation> incarnations = new HashMap<>();

  /** For a machine that has lost its data, the engines in which it has held its nonce since. */
  private final Map<Machine, Set<EngineId>> enginesSinceLoss = new HashMap<>();

  private final Map<Nonce, Set<Machine>> witnessesByNonce = new HashMap<>();
  private final Map<Statement, BitSet> signersByStatement = new HashMap<>();

  /**
   * One process, with the engines in which it is known to have recovered, and the plans that name
   * it.
   */
  private record Incarnation(
      Map<Nonce, EngineId> nonces, Set<EngineId> recoveredEngines, List<RecoveryPlan> plans) {}

  public RecoversBeforeSigning(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    if (loss == DiskLoss.ROLLED_BACK) {
      enginesSinceLoss.remove(machine);
    } else {
      enginesSinceLoss.put(machine, new HashSet<>());
    }
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    incarnations.put(machine, new Incarnation(new HashMap<>(), new HashSet<>(), new ArrayList<>()));
  }

  @Override
  public void onRecoveryPlan(Machine machine, RecoveryPlan plan) {
    Incarnation incarnation = getIncarnation(machine);
    if (incarnation.nonces().keySet().stream().anyMatch(plan::containsNonce)) {
      incarnation.plans().add(plan);
    }
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.RecoveryQuery query) ->
          getIncarnation(machine).nonces().put(query.nonce(), query.engine());
      case PeerMessage.Agreement(EngineMessage.NonceRequest request) when !request.forwarded() ->
          getIncarnation(machine).nonces().put(request.nonce(), request.engine());
      case PeerMessage.PromotionRequest request ->
          getIncarnation(machine).nonces().put(request.promotion().nonce(), request.engine());
      case PeerMessage.Agreement(EngineMessage.RecoveryAnswer answer) ->
          witnessesByNonce.computeIfAbsent(answer.nonce(), _ -> new HashSet<>()).add(machine);
      default -> {}
    }
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    Incarnation incarnation = getIncarnation(machine);
    if (proposal.listNoncesWithPromotion().stream().anyMatch(incarnation.nonces()::containsKey)) {
      incarnation.recoveredEngines().add(proposal.getEngine());
      if (enginesSinceLoss.containsKey(machine)) {
        enginesSinceLoss.get(machine).add(proposal.getEngine());
      }
    }
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    onProposalAppended(machine, contents.block().proposal());
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    BitSet signers = signersByStatement.computeIfAbsent(statement, _ -> new BitSet());
    if (!hasRecovered(machine, statement.engine())
        && !isEndorsed(statement.engine(), signers)
        && !isCoveredByPlan(machine, statement)
        && !mayResumeLane(machine, statement)) {
      throw createViolation("%s signs %s before it has recovered", machine, statement);
    }
    signers.set(machine.getMember());
  }

  private boolean hasRecovered(Machine machine, EngineId engine) {
    Incarnation incarnation = getIncarnation(machine);
    if (covers(incarnation.recoveredEngines(), engine)) {
      return true;
    }
    return isDiskTrusted(machine, engine)
        && incarnation.nonces().entrySet().stream()
            .anyMatch(
                entry ->
                    covers(Set.of(entry.getValue()), engine)
                        && hasWitnessQuorum(machine, entry.getKey(), entry.getValue()));
  }

  /** A plan covers its term's rounds after the first, up to that term's first epoch. */
  private boolean isCoveredByPlan(Machine machine, Statement statement) {
    View view = getView(statement);
    long previousTerm =
        cluster.getEpoch(Math.max(0, statement.engine().epoch() - 1)).getTerm().number();
    return view.getRoundInTerm() > 0
        && getIncarnation(machine).plans().stream()
            .filter(
                plan ->
                    statement.engine().isTopLayer()
                        || statement.engine().epoch() > plan.engine().epoch())
            .anyMatch(plan -> previousTerm < plan.term() && plan.term() <= view.getTerm());
  }

  private boolean mayResumeLane(Machine machine, Statement statement) {
    EngineId engine = statement.engine();
    ValidatorSet committee = cluster.getValidators(engine);
    return !engine.isTopLayer()
        && getView(statement).getRoundInTerm() > 0
        && isDiskTrusted(machine, new EngineId(engine.epoch(), EngineId.TOP_LAYER))
        && committee.getMembers().stream()
                .map(cluster.getMachines()::get)
                .filter(member -> member.isHonest() && !member.hasLostDisk())
                .count()
            < committee.getQuorum();
  }

  private boolean isDiskTrusted(Machine machine, EngineId engine) {
    Set<EngineId> sinceLoss = enginesSinceLoss.get(machine);
    return sinceLoss == null || covers(sinceLoss, engine);
  }

  private static View getView(Statement statement) {
    return switch (statement) {
      case VoteStatement vote -> vote.view();
      case ViewStatement answer -> answer.view();
      default ->
          throw new IllegalArgumentException(
              "statement is " + statement + ", expected a vote or a view answer");
    };
  }

  private static boolean covers(Set<EngineId> engines, EngineId engine) {
    return engines.contains(engine)
        || engines.stream().anyMatch(other -> other.isTopLayer() && other.epoch() < engine.epoch());
  }

  private boolean hasWitnessQuorum(Machine machine, Nonce nonce, EngineId engine) {
    Epoch epoch = cluster.getEpoch(engine.epoch());
    return 1 + witnessesByNonce.getOrDefault(nonce, Set.of()).size() + countLiars()
        >= epoch.getCommittees().get(epoch.getLane(machine.getMember())).getQuorum();
  }

  /** The 1 is the leader, whose signature is not seen before its certificate. */
  private boolean isEndorsed(EngineId engine, BitSet signers) {
    return 1 + signers.cardinality() + countLiars()
        >= Quorums.getEndorsementThreshold(cluster.getValidators(engine).getSize());
  }

  private Incarnation getIncarnation(Machine machine) {
    return Objects.requireNonNull(incarnations.get(machine), "the machine has not started");
  }

  /** What liars send is not observed. */
  private long countLiars() {
    return cluster.getMachines().stream().filter(machine -> !machine.isHonest()).count();
  }
}
