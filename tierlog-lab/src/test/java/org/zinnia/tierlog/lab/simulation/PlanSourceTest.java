package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 1020: all voters have lost the end of the log, and a replica without a vote has it. */
class PlanSourceTest {
  private Cluster cluster;
  private List<Machine> voters;
  private Machine follower;
  private SimulatedOperators operators;

  @ParameterizedTest
  @CsvSource({"1000, false, 0", "2002, false, 0", "5000, true, 1000000"})
  void aPlanKeepsEveryBlockOfAFollowerWhichThenFollowsOn(
      int siteId, boolean areDisksEmpty, long maxDiscardedHeight) {
    loseVotersDisks(siteId, areDisksEmpty);
    Proposal last = follower.getLog().readBlock(follower.getLog().getCommittedHeight()).proposal();

    voters.forEach(Machine::addBoundaries);
    operators.submitPlan(operators.signPlan(listReporters(), maxDiscardedHeight));

    assertThatVotersResumeWith(last.getRef());
    assertThat(new SimulatedObservers(cluster).waitUntilCurrent()).containsExactly(follower);
  }

  /** The voters do not learn of {@code --ignore-observer}, and may ask that follower for blocks. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 1000000"})
  void aRunningFollowerThatAPlanIgnoresDoesNotStallIt(
      boolean areDisksEmpty, long maxDiscardedHeight) {
    loseVotersDisks(1000, areDisksEmpty);

    operators.submitPlan(operators.signPlan(voters, maxDiscardedHeight));
    try {
      cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 15_000);
    } catch (DiscardedLogException _) {
      follower.killProcess();
      cluster.getScheduler().runFor(15_000);
    }

    assertThat(voters).extracting(Machine::getStatus).allMatch(ReplicaStatus::isActive);
  }

  @Test
  void aRestartedFollowerSuppliesItsLastBlockUnlessItHasLostThatCertificate() {
    loseVotersDisks(1000, /* areDisksEmpty= */ false);
    long height = follower.getLog().getCommittedHeight();
    follower.killProcess();
    follower.startProcess();
    cluster.getScheduler().runFor(2000);
    assertThat(operators.signPlan(listReporters()).statement().getHeight()).isEqualTo(height);

    follower.damageDisk(disk -> disk.deleteFile("tip-certificate"));
    follower.startProcess();
    cluster.getScheduler().runFor(2000);

    assertThatThrownBy(() -> operators.signPlan(listReporters()))
        .hasMessageContaining("--give-up-height " + height);
    assertThat(operators.signPlan(listReporters(), height).statement().getHeight())
        .isBetween(height - 6, height - 1);
  }

  /** A source that forges the certificate gains no more than one that omits it. */
  @Test
  void aForgedTipCertificateIsNoBaseOfAPlan() {
    ServerHooks forgery =
        createRewritingHooks(
            message ->
                message instanceof PeerMessage.Sync(SyncMessage.FollowResponse answer)
                        && answer.tipCertificate() != null
                    ? new PeerMessage.Sync(
                        new SyncMessage.FollowResponse(
                            answer.blocks(), forgeSignature(answer.tipCertificate())))
                    : message);
    ClusterSpec spec = createSpec(1000);
    for (int member = 0; member < 4; member++) {
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, forgery, true));
    }
    loseVotersDisks(spec, 1000, /* areDisksEmpty= */ false);
    long height = follower.getLog().getCommittedHeight();

    assertThatThrownBy(() -> operators.signPlan(listReporters()))
        .hasMessageContaining("--give-up-height " + height);
    assertThat(operators.signPlan(listReporters(), height).statement().getHeight())
        .isBetween(height - 6, height - 1);
  }

  @ParameterizedTest(name = "isSilent={0}")
  @ValueSource(booleans = {true, false})
  void anObserverThatClaimsThePlansLogAndSuppliesNothingDoesNotStallIt(boolean isSilent) {
    ServerHooks withholding =
        createRewritingHooks(
            message ->
                switch (message) {
                  case OrderingMessage.BlockResponse answer ->
                      isSilent
                          ? null
                          : new OrderingMessage.BlockResponse(answer.engine(), List.of(), null);
                  case DisseminationMessage.BatchResponseEnd _ -> isSilent ? null : message;
                  case DisseminationMessage.BatchDelivery _, DisseminationMessage.PulledChunk _ ->
                      null;
                  default -> message;
                });
    loseVotersDisks(
        createSpec(1000).withMachine(5, new ClusterSpec.MachineSpec(5000, withholding, true)),
        1000,
        /* areDisksEmpty= */ false);
    Proposal last = follower.getLog().readBlock(follower.getLog().getCommittedHeight()).proposal();
    voters.forEach(Machine::addBoundaries);
    operators.submitPlan(operators.signPlan(listReporters()));

    assertThatVotersResumeWith(last.getRef());
  }

  /** {@code rewriter} returns the message to send instead, or null to drop it. */
  private static ServerHooks createRewritingHooks(
      Function<PeerMessage, @Nullable PeerMessage> rewriter) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          PeerMessage rewritten = rewriter.apply(message);
          if (rewritten != null) {
            network.multicast(members, rewritten);
          }
        };
      }
    };
  }

  private static QuorumCertificate forgeSignature(QuorumCertificate valid) {
    return new QuorumCertificate(
        valid.statement(),
        new AggregateSignature(valid.signature().signers(), AggregateSignature.NONE.signature()));
  }

  private static ClusterSpec createSpec(int siteId) {
    return ClusterSpec.create(4, 1, Scenario.CONTINENTAL).withObservers(List.of(siteId));
  }

  private void loseVotersDisks(int siteId, boolean areDisksEmpty) {
    loseVotersDisks(createSpec(siteId), siteId, areDisksEmpty);
  }

  private void loseVotersDisks(ClusterSpec spec, int siteId, boolean areDisksEmpty) {
    cluster = Fixtures.startCluster(spec, _ -> List.of(), 0, 1);
    new SimulatedObservers(cluster).admitObservers();
    cluster.getScheduler().runFor(5000);
    voters = Fixtures.getMachines(cluster, 0, 1, 2, 3);
    follower = cluster.getSite(siteId);
    operators = new SimulatedOperators(cluster);
    voters.forEach(Machine::backUpDisk);
    cluster.getScheduler().runFor(40_000);
    voters.forEach(areDisksEmpty ? Machine::wipeDisk : Machine::restoreDataDirectory);
    // No message in flight may reach the new processes.
    cluster.getScheduler().runFor(2000);
    voters.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
  }

  private List<Machine> listReporters() {
    return Stream.concat(voters.stream(), Stream.of(follower)).toList();
  }

  private void assertThatVotersResumeWith(ProposalRef block) {
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 15_000);
    assertThat(voters).extracting(Machine::getStatus).allMatch(ReplicaStatus::isActive);
    assertThat(voters)
        .allMatch(
            voter -> voter.getLog().readBlock(block.height()).proposal().getRef().equals(block));
  }
}
