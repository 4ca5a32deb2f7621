package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.lab.simulation.invariant.StallsAreBounded;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.server.ServerHooks;

/** A cluster of four adds member 4, which raises the quorum from three to four once it votes. */
class LearnerTest {
  private static final int NEW_MEMBER = 4;
  private static final int TIMEOUT_MS = 30_000;

  private ClusterSpec spec = ClusterSpec.create(4, 1, Scenario.CONTINENTAL).withLaterMembers(1);
  private Cluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLearnerCatchesUpAndVotesWithoutAStallWhileAMemberIsDown(boolean usesSnapshot) {
    if (usesSnapshot) {
      spec = spec.withSyncOptions(spec.syncOptions().withSnapshots(4, 1 << 20, 16 << 20));
    }
    startCluster();
    getMachine(3).killProcess();
    cluster.getScheduler().runFor(20_000);
    StallsAreBounded stalls = new StallsAreBounded(cluster);
    cluster.addObserver(stalls);
    addLearner();

    getMachine(NEW_MEMBER).startProcess();
    waitForPromotion();

    new ProgressResumes(cluster).measureRecoveryMs();
    assertThat(stalls.getMaxStallMs()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(cluster.getLatestEpoch().getValidators().getQuorum()).isEqualTo(4);
    assertThat(getMachine(NEW_MEMBER).getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.VOTER);
  }

  @Test
  void aLearnerWithAnEmptiedDiskVotesAlthoughTheOthersAreNoQuorum() {
    startCluster();
    addLearner();
    getMachine(3).killProcess();

    getMachine(NEW_MEMBER).wipeDisk();
    getMachine(NEW_MEMBER).startProcess();
    waitForPromotion();

    new ProgressResumes(cluster).measureRecoveryMs();
  }

  /** Bug 1123. */
  @ParameterizedTest(name = "isFormatted={0}")
  @ValueSource(booleans = {false, true})
  void aBareQuorumResumesWithALearnerThatHasRestartedDuringItsPromotion(boolean isFormatted) {
    startCluster();
    addLearner();
    getMachine(3).killProcess();
    Machine learner = getMachine(NEW_MEMBER);
    if (isFormatted) {
      learner.formatDisk();
    } else {
      learner.wipeDisk();
    }
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof OrderingMessage.PromotionRequest && machine.equals(learner)) {
              cluster.getScheduler().scheduleAfter(10, learner::killProcess);
            }
          }
        });
    learner.startProcess();
    waitForPromotion();
    assertThat(learner.getStatus()).isNull();

    learner.startProcess();

    new ProgressResumes(cluster).waitUntilSaved();
    assertThat(learner.getStatus().isActive()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1500, 0", "0, 2000"})
  void aLearnerFollowsButIsNotPromotedUntilItKeepsUp(int syncMs, int executionMs) {
    startCluster();
    addLearner();
    Machine learner = getMachine(NEW_MEMBER);
    learner.setMinSyncMs(syncMs);
    learner.setExtraExecutionMs(executionMs);
    List<PeerMessage> sent = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (machine.equals(learner)) {
              sent.add(message);
            }
          }
        });

    learner.startProcess();
    cluster.getScheduler().runFor(TIMEOUT_MS);

    assertThat(isPromoted()).isFalse();
    assertThat(learner.getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.LEARNER);
    assertThat(learner.getStatus().checkpoint().height())
        .isGreaterThan(cluster.getCommittedHeight() - 16);
    assertThat(sent).isNotEmpty().noneMatch(PeerMessage.Agreement.class::isInstance);

    learner.setMinSyncMs(0);
    learner.setExtraExecutionMs(0);
    waitForPromotion();
  }

  @Test
  void aLeaderThatOmitsThePromotionIsReplaced() {
    AtomicInteger censor = new AtomicInteger(-1);
    for (int member : List.of(0, 1, 2, 3)) {
      ServerHooks hooks =
          new ServerHooks() {
            @Override
            public boolean acceptMessage(int sender, InboundMessage inbound) {
              return member != censor.get()
                  || !(inbound.getMessage() instanceof OrderingMessage.PromotionRequest);
            }
          };
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, hooks, true));
    }
    startCluster();
    addLearner();
    censor.set(getMachine(0).getStatus().topLayerLeader());

    getMachine(NEW_MEMBER).startProcess();

    waitForPromotion();
  }

  /** The promotions are valid at the last committed block, and have expired at the next one. */
  @Test
  void stalePromotionsAreNotOrderedAndReplaceNoLeader() {
    AtomicInteger requestCount = new AtomicInteger();
    ServerHooks hooks =
        Fixtures.rewriteMessages(
            message -> {
              if (!(message instanceof OrderingMessage.PromotionRequest request)) {
                return message;
              }
              requestCount.incrementAndGet();
              Epoch epoch = cluster.getLatestEpoch();
              long nowMs = Machine.START_UNIX_TIME_MS + cluster.getScheduler().getNowMs();
              Signer signer =
                  SimulatedKeys.createReplicaKeys(NEW_MEMBER, 1, SimulatedKeys.CRYPTO.bls())
                      .replySigner();
              return new OrderingMessage.PromotionRequest(
                  request.engine(),
                  Promotion.sign(
                      epoch,
                      NEW_MEMBER,
                      nowMs - Promotion.getLifetimeMs(epoch),
                      new Nonce(1, 2),
                      signer));
            });
    spec = spec.withMachine(NEW_MEMBER, new ClusterSpec.MachineSpec(NEW_MEMBER, hooks, true));
    startCluster();
    addLearner();

    getMachine(NEW_MEMBER).startProcess();
    cluster.getScheduler().runFor(TIMEOUT_MS);

    assertThat(requestCount).hasValueGreaterThan(10);
    assertThat(isPromoted()).isFalse();
    assertThat(getMachine(0).getStatus().topLayerView()).isEqualTo(View.FIRST);
  }

  /** Bug 61's remainder: two silent members of five exceed f, and three must not be a quorum. */
  @ParameterizedTest
  @ValueSource(ints = {3, NEW_MEMBER})
  void theLogWaitsAndLosesNothingIfAPromotedMemberCrashesWhileAnotherIsDown(int returningMember) {
    startCluster();
    addLearner();
    getMachine(3).killProcess();
    getMachine(NEW_MEMBER).startProcess();
    waitForPromotion();
    long height = cluster.getCommittedHeight();

    getMachine(NEW_MEMBER).killProcess();
    cluster.getScheduler().runFor(TIMEOUT_MS);
    assertThat(cluster.getCommittedHeight()).isEqualTo(height);

    getMachine(returningMember).startProcess();
    new ProgressResumes(cluster).waitUntilSaved();
  }

  /**
   * The disk is as it was formatted, so only the promotion's nonce shows that it is not the first.
   */
  @Test
  void aSecondFormattedDiskOfAPromotedMemberIsNotTrusted() {
    spec = spec.withMachine(5, new ClusterSpec.MachineSpec(NEW_MEMBER, ServerHooks.NONE, true));
    startCluster();
    addLearner();
    getMachine(3).killProcess();
    getMachine(NEW_MEMBER).startProcess();
    waitForPromotion();
    getMachine(NEW_MEMBER).killProcess();
    Machine second = cluster.getMachines().getLast();

    second.startProcess();
    cluster.getScheduler().runFor(TIMEOUT_MS);

    assertThat(second.getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.SYNCING);
    assertThat(second.createRecoveryReport().isDiskTrusted()).isFalse();
  }

  private void startCluster() {
    cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants, 0);
    cluster.getScheduler().runFor(4000);
  }

  private void addLearner() {
    getMachine(0).submitGovernance(Fixtures.signFifthMember(cluster));
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    assertThat(cluster.getLatestEpoch().getConfiguration().isLearner(NEW_MEMBER)).isTrue();
    assertThat(cluster.getLatestEpoch().getValidators().getQuorum()).isEqualTo(3);
  }

  private void waitForPromotion() {
    assertThat(cluster.getScheduler().runUntil(this::isPromoted, TIMEOUT_MS)).isTrue();
  }

  private boolean isPromoted() {
    return cluster.getLatestEpoch().getConfiguration().isVoter(NEW_MEMBER);
  }

  private Machine getMachine(int member) {
    return cluster.getMachines().get(member);
  }
}
