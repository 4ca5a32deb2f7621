package org.zinnia.tierlog.lab.simulation;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.governance.LossConsent;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.proof.ChangeHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Does what docs/reference/recovery.md asks of the members after a loss of disks, and only that.
 */
final class SimulatedOperators {
  /**
   * Covers several rounds of the longest timeout, which grows while untrusted replicas send timeout
   * votes.
   */
  private static final int TIMEOUT_IN_BASE_TIMEOUTS = 80;

  private final Cluster cluster;

  SimulatedOperators(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Runs until all replicas, which must be running, have recovered in tier 2. Returns whether that
   * took a recovery plan.
   */
  boolean recoverTopLayer() {
    List<Machine> machines = listVoters();
    boolean needsPlan = lacksTrustedQuorum(machines);
    if (waitUntilAll(ReplicaStatus::isActive)) {
      return false;
    }
    if (!listVoters().equals(machines)) {
      // A change that was in flight may have taken the vote from a trusted disk.
      needsPlan |= lacksTrustedQuorum(listVoters());
    }
    if (needsPlan) {
      submitPlan(signPlan());
      cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);
    }
    if (!needsPlan || !waitUntilAll(ReplicaStatus::isActive)) {
      throw new ProgressResumes(cluster)
          .createViolation(
              "stuck: tier 2 has not recovered %s a recovery plan",
              needsPlan ? "after" : "without");
    }
    return true;
  }

  /**
   * Signs what {@code recovery propose} drafts: from all running replicas, with all known changes.
   */
  RecoveryCertificate signPlan() {
    List<Machine> running = listRunningMachines();
    Configuration configuration = findPlanEpoch(running).getConfiguration();
    List<Machine> reporters =
        running.stream()
            .filter(machine -> configuration.hasNode(configuration.getNodeId(machine.getSiteId())))
            .toList();
    return carryChanges(signPlan(reporters).statement(), cluster.getEpochs());
  }

  private static boolean lacksTrustedQuorum(List<Machine> voters) {
    return voters.stream().filter(machine -> machine.createRecoveryReport().isDiskTrusted()).count()
        < Quorums.getQuorum(voters.size());
  }

  private List<Machine> listRunningMachines() {
    return cluster.getMachines().stream()
        .filter(machine -> machine.isHonest() && machine.getStatus() != null)
        .toList();
  }

  private Epoch findPlanEpoch(List<Machine> reporters) {
    return cluster.getEpoch(
        reporters.stream()
            .mapToLong(machine -> machine.getLog().getBoundaries().size())
            .max()
            .orElseThrow());
  }

  private List<Machine> listVoters() {
    Configuration configuration = cluster.getLatestEpoch().getConfiguration();
    return cluster.getHonestMachines().stream()
        .filter(machine -> configuration.isVoter(machine.getMember()))
        .toList();
  }

  /** Signs a plan that ignores the other members, and gives up no certificate. */
  RecoveryCertificate signPlan(List<Machine> reporters) {
    return signPlan(reporters, 0);
  }

  RecoveryCertificate signPlan(List<Machine> reporters, long maxDiscardedHeight) {
    Epoch epoch = findPlanEpoch(reporters);
    Map<Integer, RecoveryReport> reports =
        reporters.stream()
            .collect(
                Collectors.toMap(
                    machine -> epoch.getConfiguration().getNodeId(machine.getSiteId()),
                    Machine::createRecoveryReport));
    List<Integer> absentMembers =
        epoch.getValidators().getMembers().stream()
            .filter(member -> !reports.containsKey(member))
            .toList();
    RecoveryPlan plan =
        new RecoveryPlanner(epoch, reports)
            .draftPlan(
                new LossConsent(absentMembers, maxDiscardedHeight),
                Instant.ofEpochMilli(
                    Machine.START_UNIX_TIME_MS + cluster.getScheduler().getNowMs()));
    return certifyPlan(plan, epoch);
  }

  /** Names the running processes of the sites that {@code draft} promotes, and signs it. */
  private RecoveryCertificate certifyPlan(RecoveryPlan draft, Epoch epoch) {
    Map<Integer, RecoveryReport> reports = new TreeMap<>();
    for (Machine machine : listRunningMachines()) {
      reports.put(
          epoch.getConfiguration().getNodeId(machine.getSiteId()), machine.createRecoveryReport());
    }
    RecoveryPlan plan = new RecoveryPlanner(epoch, reports).namePromotedProcesses(draft, _ -> null);
    return new RecoveryCertificate(
        plan,
        signMessage(
            epoch, epoch.getValidators().createMessage(plan), SimulatedKeys::findVoteSigner));
  }

  /** Signs {@code draft} anew, with the changes of {@code known} that its epoch lacks. */
  RecoveryCertificate carryChanges(RecoveryPlan draft, EpochChain known) {
    EpochChain kept = known.copyUntil(draft.engine().epoch());
    RecoveryPlan plan =
        draft.withChanges(
            new ChangeHistory(kept).selectMissing(new ChangeHistory(known).listChanges()));
    return certifyPlan(plan, kept.getLatestEpoch());
  }

  /**
   * Calls the replicas that {@code recovery submit} calls: the voters, and the listed sites that
   * the plan promotes.
   */
  void submitPlan(RecoveryCertificate certificate) {
    RecoveryPlan plan = certificate.statement();
    Configuration configuration = cluster.getEpoch(plan.engine().epoch()).getConfiguration();
    for (Machine machine : cluster.getMachines()) {
      int site = machine.getSiteId();
      int node = configuration.getNodeId(site);
      if (configuration.isVoter(node)
          || (configuration.hasNode(node)
              && plan.promotedProcesses().stream().anyMatch(process -> process.siteId() == site))) {
        machine.callRecover(certificate);
      }
    }
  }

  /** Starts all lanes afresh, by a governance record with a change that does not matter. */
  void endEpoch() {
    long epoch = cluster.getLatestEpoch().getNumber();
    changeMembers(List.of());
    waitUntilAll(status -> status.epoch() > epoch);
  }

  /**
   * Submits a record that lists secondary sites and independent observers to the running voters.
   */
  void admitObservers(List<Integer> siteIds) {
    Epoch epoch = cluster.getLatestEpoch();
    Configuration current = epoch.getConfiguration();
    GovernanceProposal proposal =
        new GovernanceProposal(
                current.number() + 1,
                Limits.MAX_COUNTER,
                List.of(),
                List.of(),
                current.committeeCount(),
                current.parameters())
            .withObserverChanges(
                siteIds.stream()
                    .map(
                        id ->
                            new ObserverChange(
                                id, SimulatedKeys.createMember(cluster.getSpec(), id, 0)))
                    .toList());
    GovernanceRecord record = new GovernanceRecord(proposal, signProposal(epoch, proposal));
    cluster.getHonestMachines().forEach(machine -> machine.submitGovernance(record));
  }

  /** Submits a record with {@code changes} to every running replica. */
  void changeMembers(List<MemberChange> changes) {
    changeMembers(changes, List.of());
  }

  void changeMembers(List<MemberChange> changes, List<Integer> removedMembers) {
    Epoch epoch = cluster.getLatestEpoch();
    Configuration current = epoch.getConfiguration();
    GovernanceProposal proposal =
        new GovernanceProposal(
            current.number() + 1,
            Limits.MAX_COUNTER,
            changes,
            removedMembers,
            current.committeeCount(),
            current.parameters().withEpochDurationMs(current.parameters().epochDurationMs() + 1));
    GovernanceRecord record = new GovernanceRecord(proposal, signProposal(epoch, proposal));
    cluster.getMachines().forEach(machine -> machine.submitGovernance(record));
  }

  /**
   * Returns whether all replicas met {@code condition} together before the timeout. A member that
   * is added meanwhile may not have started its replica yet.
   */
  boolean waitUntilAll(Predicate<ReplicaStatus> condition) {
    for (int step = 0; step < TIMEOUT_IN_BASE_TIMEOUTS; step++) {
      if (cluster.getHonestMachines().stream()
          .map(Machine::getStatus)
          .allMatch(status -> status != null && condition.test(status))) {
        return true;
      }
      cluster.getScheduler().runFor(cluster.getSpec().parameters().blockTimeoutMs());
    }
    return false;
  }

  private static AggregateSignature signProposal(Epoch epoch, GovernanceProposal proposal) {
    return signMessage(
        epoch, proposal.createMessage(epoch.getClusterId()), SimulatedKeys::findApprovalSigner);
  }

  private static AggregateSignature signMessage(
      Epoch epoch, Bytes message, BiFunction<Integer, Configuration, Signer> findSigner) {
    ValidatorSet validators = epoch.getValidators();
    Map<Integer, Bytes> signatures = new TreeMap<>();
    for (int member : validators.getMembers().subList(0, validators.getQuorum())) {
      signatures.put(member, findSigner.apply(member, epoch.getConfiguration()).sign(message));
    }
    return Objects.requireNonNull(validators.aggregate(signatures));
  }
}
