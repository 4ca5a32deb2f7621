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
import java.util.stream.LongStream;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * After a start, a replica signs in an engine only once a proposal with its nonce has committed,
 * there or in tier 2 of an earlier epoch. Unless its data directory was emptied or restored since
 * the last such proposal, the answers of a quorum to a roll call since its start are enough.
 * Otherwise it may sign only in a later round than the one it assumes, under a plan that names its
 * process or in a lane that has lost its quorum of disks.
 */
public final class RecoversBeforeSigning implements Invariant {
  private final Cluster cluster;
  private final Map<Machine, Incarnation> incarnations = new HashMap<>();

  /** For a machine that has lost its data, the engines in which its nonce has committed since. */
  private final Map<Machine, Set<EngineId>> enginesSinceLoss = new HashMap<>();

  /** The nonces with which a machine has asked for its promotion since it last lost its data. */
  private final Map<Machine, Set<Nonce>> promotionNonces = new HashMap<>();

  /**
   * One process, with the engines in which it is known to have recovered, the members that have
   * answered a roll call since it started, and the plans that name it.
   */
  private record Incarnation(
      Set<Nonce> nonces,
      List<Proposal> nonceBatches,
      Set<EngineId> recoveredEngines,
      Map<EngineId, BitSet> rollCallAnswers,
      List<RecoveryPlan> plans) {}

  public RecoversBeforeSigning(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    if (loss == DiskLoss.ROLLED_BACK) {
      enginesSinceLoss.remove(machine);
    } else {
      enginesSinceLoss.put(machine, new HashSet<>());
      promotionNonces.remove(machine);
    }
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    incarnations.put(
        machine,
        new Incarnation(
            new HashSet<>(),
            new ArrayList<>(),
            new HashSet<>(),
            new HashMap<>(),
            new ArrayList<>()));
  }

  @Override
  public void onRecoveryPlan(Machine machine, RecoveryPlan plan) {
    Incarnation incarnation = getIncarnation(machine);
    if (plan.containsNonce(machine.getProcessNonce())) {
      incarnation.plans().add(plan);
    }
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.RecoveryQuery query) ->
          getIncarnation(machine).nonces().add(query.nonce());
      case PeerMessage.Agreement(EngineMessage.NonceRequest request) when !request.forwarded() ->
          getIncarnation(machine).nonces().add(request.nonce());
      case OrderingMessage.MemberRecordReport(
              _,
              MemberRecord(int member, _, SiteSwitch(Nonce nonce), _, _))
          when member == machine.getMember() ->
          recordPromotionRequest(machine, nonce);
      case OrderingMessage.PromotionRequest request ->
          recordPromotionRequest(machine, request.promotion().nonce());
      case PeerMessage.Agreement(EngineMessage.RollCallAnswer answer) ->
          recordAnswer(machine, answer.getEngine());
      // An aggregator's answer to itself is not sent.
      case PeerMessage.Agreement(EngineMessage.RollCall call) ->
          recordAnswer(machine, call.getEngine());
      default -> {}
    }
  }

  private void recordPromotionRequest(Machine machine, Nonce nonce) {
    getIncarnation(machine).nonces().add(nonce);
    promotionNonces.computeIfAbsent(machine, _ -> new HashSet<>()).add(nonce);
  }

  private void recordAnswer(Machine machine, EngineId engine) {
    for (Incarnation incarnation : incarnations.values()) {
      incarnation
          .rollCallAnswers()
          .computeIfAbsent(engine, _ -> new BitSet())
          .set(machine.getMember());
    }
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    if (!proposal.getEngine().isTopLayer() && hasNonce(machine, proposal)) {
      getIncarnation(machine).nonceBatches().add(proposal);
    }
  }

  /** A lane's commit shows in the lock, unless that is already of a later view. */
  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    QuorumCertificate lock = state.lock();
    for (Proposal batch : getIncarnation(machine).nonceBatches()) {
      if (batch.getEngine().equals(state.getEngine())
          && (lock.isCommit()
              ? lock.getCommitted().height() >= batch.getHeight()
              : lock.getView().isAbove(batch.getView()))) {
        recordRecovery(machine, batch.getEngine());
      }
    }
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    if (hasNonce(machine, contents.block().proposal())
        || isNamedBy(machine, contents.block().getCheckpoint())) {
      recordRecovery(machine, contents.block().proposal().getEngine());
    }
  }

  private static boolean isNamedBy(Machine machine, Checkpoint checkpoint) {
    return !checkpoint.listNamedProcesses().isEmpty()
        && checkpoint
            .listNamedProcesses()
            .contains(new NamedProcess(machine.getSiteId(), machine.getProcessNonce()));
  }

  private boolean hasNonce(Machine machine, Proposal proposal) {
    return proposal.listNoncesWithPromotion().stream()
        .anyMatch(getIncarnation(machine).nonces()::contains);
  }

  private void recordRecovery(Machine machine, EngineId engine) {
    getIncarnation(machine).recoveredEngines().add(engine);
    if (enginesSinceLoss.containsKey(machine)) {
      enginesSinceLoss.get(machine).add(engine);
    }
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    long epoch = statement.engine().epoch();
    if (!hasRecovered(machine, statement.engine())
        && isNamedBy(machine, cluster.getEpoch(epoch).getStartCheckpoint())) {
      // A snapshot has skipped the commit of that boundary.
      recordRecovery(machine, new EngineId(epoch - 1, EngineId.TOP_LAYER));
    }
    if (!hasRecovered(machine, statement.engine())
        && !isCoveredByPlan(machine, statement)
        && !mayResumeLane(machine, statement)) {
      throw createViolation("%s signs %s before it has recovered", machine, statement);
    }
  }

  private boolean hasRecovered(Machine machine, EngineId engine) {
    Incarnation incarnation = getIncarnation(machine);
    if (covers(incarnation.recoveredEngines(), engine)) {
      return true;
    }
    return isDiskTrusted(machine, engine)
        && incarnation.rollCallAnswers().entrySet().stream()
            .anyMatch(
                entry ->
                    covers(Set.of(entry.getKey()), engine)
                        && entry.getValue().cardinality() + countLiars()
                            >= cluster.getValidators(entry.getKey()).getQuorum());
  }

  /**
   * A plan covers its term's rounds after the first, up to that term's first epoch. An epoch can
   * end without the process's nonce, so it also covers the later epochs of the same term: in tier
   * 2, and in a lane once tier 2 has recovered.
   */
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
            .anyMatch(
                plan ->
                    (previousTerm < plan.term() && plan.term() <= view.getTerm())
                        || (plan.term() == view.getTerm()
                            && (statement.engine().isTopLayer()
                                || hasRecovered(
                                    machine,
                                    new EngineId(
                                        statement.engine().epoch(), EngineId.TOP_LAYER)))));
  }

  private boolean mayResumeLane(Machine machine, Statement statement) {
    EngineId engine = statement.engine();
    ValidatorSet committee = cluster.getValidators(engine);
    return !engine.isTopLayer()
        && getView(statement).getRoundInTerm() > 0
        && isDiskTrusted(machine, new EngineId(engine.epoch(), EngineId.TOP_LAYER))
        && committee.getMembers().stream()
                .map(cluster.getEpoch(engine.epoch()).getConfiguration()::getNodeId)
                .map(cluster::getSite)
                .filter(member -> member.isHonest() && !member.hasLostDisk())
                .count()
            < committee.getQuorum();
  }

  private boolean isDiskTrusted(Machine machine, EngineId engine) {
    Set<EngineId> sinceLoss = enginesSinceLoss.get(machine);
    return sinceLoss == null
        || covers(sinceLoss, engine)
        || isDiskPromoted(machine, engine.epoch());
  }

  private boolean isDiskPromoted(Machine machine, long lastEpoch) {
    Set<Nonce> nonces = promotionNonces.get(machine);
    return nonces != null
        && LongStream.rangeClosed(1, lastEpoch)
            .mapToObj(
                epoch -> cluster.getEpoch(epoch).getStartCheckpoint().getConfigurationChange())
            .filter(Objects::nonNull)
            .anyMatch(
                change ->
                    nonces.contains(change.getNoncesByPromotedMember().get(machine.getMember())));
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

  private Incarnation getIncarnation(Machine machine) {
    return Objects.requireNonNull(incarnations.get(machine), "the machine has not started");
  }

  /** What liars send is not observed. */
  private long countLiars() {
    return cluster.getMachines().stream().filter(machine -> !machine.isHonest()).count();
  }
}
