package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.ConfigurationIsEnforced;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Changes the configuration at random, one record at a time, and also submits records that no block
 * may take. The membership never gets smaller than in the genesis, nor the committees, so the run's
 * faulty machines stay within their bound.
 */
final class SimulatedGovernance {
  private static final int STEP_MS = 200;
  private static final int MEAN_STEPS_PER_RECORD = 5;
  private static final int TIMEOUT_IN_BOUNDS = 6;

  private final Cluster cluster;
  private final RandomGenerator random;

  /** The records that a quorum has signed, in that order. */
  private final List<GovernanceRecord> signedRecords = new ArrayList<>();

  private int startedMemberCount;
  private boolean isProposing = true;

  SimulatedGovernance(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getRandom();
    this.startedMemberCount = cluster.getSpec().memberCount();
  }

  void start() {
    // An earlier record may have admitted observers.
    LongStream.rangeClosed(0, cluster.getLatestEpoch().getNumber())
        .mapToObj(number -> cluster.getEpoch(number).getStartCheckpoint().getGovernanceRecord())
        .filter(Objects::nonNull)
        .forEach(signedRecords::add);
    cluster.addObserver(new ConfigurationIsEnforced(cluster, signedRecords));
    runSteps();
  }

  private void runSteps() {
    Epoch epoch = cluster.getLatestEpoch();
    while (startedMemberCount < epoch.getConfiguration().memberships().size()) {
      cluster.getMachines().get(startedMemberCount++).startProcess();
    }
    if (isPending()) {
      GovernanceRecord record = signedRecords.getLast();
      // A promotion may have raised the quorum, and has changed the signers' indexes.
      if (record.findFault(epoch, 0) != null) {
        record = signProposal(epoch, record.proposal(), epoch.getValidators().getQuorum());
        signedRecords.add(record);
      }
      pickValue(cluster.getMachines()).submitGovernance(record);
    } else if (isProposing && random.nextInt(MEAN_STEPS_PER_RECORD) == 0) {
      GovernanceProposal proposal = drawProposal(epoch.getConfiguration());
      cluster.reportMilestone("governance proposes " + describeProposal(proposal));
      signedRecords.add(signProposal(epoch, proposal, epoch.getValidators().getQuorum()));
    } else if (isProposing) {
      pickValue(cluster.getMachines()).submitGovernance(drawInvalidRecord(epoch));
    }
    cluster.getScheduler().scheduleAfter(STEP_MS, this::runSteps);
  }

  /** Proposes no more, and runs until the last record is in effect. */
  void waitUntilApplied() {
    isProposing = false;
    long timeoutMs = TIMEOUT_IN_BOUNDS * ProgressResumes.getBoundMs(cluster.getSpec().parameters());
    if (!cluster.getScheduler().runUntil(() -> !isPending(), timeoutMs)) {
      throw new ProgressResumes(cluster)
          .createViolation(
              "stuck: record %d is not in effect after %d ms",
              signedRecords.getLast().proposal().configurationNumber(), timeoutMs);
    }
  }

  private boolean isPending() {
    return !signedRecords.isEmpty()
        && cluster.getLatestEpoch().getConfiguration().number()
            < signedRecords.getLast().proposal().configurationNumber();
  }

  private GovernanceRecord drawInvalidRecord(Epoch epoch) {
    return signedRecords.isEmpty() || random.nextBoolean()
        ? signProposal(
            epoch, drawProposal(epoch.getConfiguration()), epoch.getValidators().getQuorum() - 1)
        : pickValue(signedRecords);
  }

  private GovernanceProposal drawProposal(Configuration current) {
    ClusterSpec spec = cluster.getSpec();
    long number = current.number() + 1;
    int nextId = current.memberships().size();
    int member = pickValue(cluster.getHonestMachines()).getMember();
    boolean hasClient =
        cluster.getClients().stream().anyMatch(client -> client.getStream().member() == member);
    List<MemberChange> changes = new ArrayList<>();
    List<Integer> removed = new ArrayList<>();
    int committeeCount = current.committeeCount();
    Parameters parameters = current.parameters();
    int kind = random.nextInt(6);
    if (kind == 0 && nextId < spec.machines().size()) {
      changes.add(new MemberChange(nextId, SimulatedKeys.createMember(spec, nextId, number)));
    } else if (kind <= 2
        && !hasClient
        && (current.isLearner(member) || current.listVoters().size() > spec.memberCount())) {
      removed.add(member);
    } else if (kind == 3) {
      int owner = pickValue(cluster.getClients()).getStream().member();
      changes.add(
          new MemberChange(
              owner,
              replaceClientKey(
                  current.memberships().get(owner).member(),
                  SimulatedKeys.createClientSigner(owner, number).getPublicKey())));
    } else if (kind == 4) {
      committeeCount = 1 + random.nextInt(spec.committeeCount());
      parameters = parameters.withEpochDurationMs(parameters.epochDurationMs() + 1);
    } else {
      changes.add(
          new MemberChange(
              member,
              SimulatedKeys.createMember(
                  spec, member, number, current.getMember(member).clientKeys())));
    }
    return new GovernanceProposal(
        number, Limits.MAX_COUNTER, changes, removed, committeeCount, parameters);
  }

  /** Keeps the newest key beside {@code key}, or revokes all others at once. */
  private Member replaceClientKey(Member member, Bytes key) {
    return member.withClientKeys(
        random.nextBoolean() ? List.of(key) : List.of(member.clientKeys().getLast(), key));
  }

  GovernanceRecord signProposal(Epoch epoch, GovernanceProposal proposal, int signerCount) {
    List<Integer> signers = new ArrayList<>(epoch.getValidators().getMembers());
    Collections.shuffle(signers, random);
    Bytes message = proposal.createMessage(epoch.getClusterId());
    return GovernanceRecord.assemble(
        epoch,
        proposal,
        signers.stream()
            .limit(signerCount)
            .collect(
                Collectors.toMap(
                    signer -> signer,
                    signer ->
                        SimulatedKeys.findApprovalSigner(signer, epoch.getConfiguration())
                            .sign(message))));
  }

  private static String describeProposal(GovernanceProposal proposal) {
    return "configuration %d: changed %s, removed %s, %d committees"
        .formatted(
            proposal.configurationNumber(),
            proposal.changedMembers().stream().map(MemberChange::id).toList(),
            proposal.removedMembers(),
            proposal.committeeCount());
  }

  private <T> T pickValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
