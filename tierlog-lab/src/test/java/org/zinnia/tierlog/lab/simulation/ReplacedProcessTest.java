package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** A process is cut off, its member moves to a new host, and the process is connected again. */
class ReplacedProcessTest {
  private static final int STALL_MS = 10_000;

  private Cluster cluster;
  private int protocolVersion = ProtocolVersion.LATEST;

  /** The engines whose messages the members' first hosts drop. */
  private Predicate<EngineId> isDropped = _ -> false;

  /** The member whose nonce requests the members' first hosts drop, or -1. */
  private int censoredMember = -1;

  /** The machine whose nonces the members' first hosts drop, and those nonces. */
  private @Nullable Machine silencedMachine;

  private final Set<Nonce> silencedNonces = new HashSet<>();

  /** Bug 228. */
  @ParameterizedTest(name = "memberCount={0}, receivesBlocks={1}")
  @CsvSource({"4, true", "4, false", "5, false"})
  void replacedProcessesSignNothingAndLeaveTheirReplacementsTrusted(
      int memberCount, boolean receivesBlocks) {
    startCluster(memberCount, 1, 2);
    List<Machine> replaced = Fixtures.getMachines(cluster, 1, 2);
    List<Machine> replacements = Fixtures.getMachines(cluster, memberCount, memberCount + 1);
    List<Runnable> heals =
        List.of(
            replaceHost(replaced.getFirst(), replacements.getFirst()),
            replaceHost(replaced.getLast(), replacements.getLast()));
    replacements.forEach(Machine::killProcess);
    List<Statement> signed = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onSignatureSent(Machine machine, Statement statement) {
            if (replaced.contains(machine)) {
              signed.add(statement);
            }
          }
        });

    isDropped = engine -> engine.isTopLayer() && !receivesBlocks;
    heals.forEach(Runnable::run);
    cluster.getScheduler().runFor(STALL_MS);
    if (receivesBlocks) {
      assertThat(replaced).allMatch(machine -> machine.getFenceCount() == 1);
    }
    replaced.forEach(Machine::killProcess);
    isDropped = _ -> false;
    replacements.forEach(Machine::startProcess);

    replacements.forEach(this::waitUntilActive);
    commitBlocks(8);
    assertThat(signed).isEmpty();
  }

  /** Bug 228: the lane's latest certificate has a vote of the earlier disk. */
  @Test
  void aReplacementThatRestartsBeforeItsLaneHasRecoveredStaysTrustedInTierTwo() {
    startCluster(4);
    Machine replacement = getMachine(1);
    getMachine(3).killProcess();
    cluster.getScheduler().runFor(STALL_MS);
    isDropped = engine -> !engine.isTopLayer();
    cluster.getScheduler().runFor(1000);
    getMachine(3).startProcess();
    replacement.wipeDisk();
    replacement.startProcess();
    waitUntil(() -> replacement.getStatus().isActive());
    commitBlocks(4);

    getMachine(3).killProcess();
    replacement.killProcess();
    isDropped = _ -> false;
    replacement.startProcess();

    commitBlocks(16);
  }

  /** Bug 1055. */
  @Test
  void aBareQuorumGoesOnAfterAStrayProcessHasEnded() {
    startCluster(4, 2);
    getMachine(3).killProcess();
    commitBlocks(8);
    Machine live = getMachine(2);
    Machine stray = getMachine(4);
    stray.wipeDisk();
    stray.startProcess();
    cluster.getScheduler().runUntil(() -> live.getFenceCount() > 0, STALL_MS);
    stray.killProcess();

    live.startProcess();

    commitBlocks(16);
  }

  /** Bug 1055. Each member is in turn the leader, a later leader, or neither. */
  @ParameterizedTest(name = "member={0}, isRestarted={1}")
  @CsvSource({
    "0, false",
    "1, false",
    "2, false",
    "3, false",
    "0, true",
    "1, true",
    "2, true",
    "3, true"
  })
  void aStrayProcessThatNoQuorumAdmitsLeavesTheLiveOneRunningAndTrusted(
      int member, boolean isRestarted) {
    startCluster(4, member);
    getMachine((member + 1) % 4).killProcess();
    commitBlocks(8);
    Machine live = getMachine(member);
    Machine stray = getMachine(4);
    restartOnEmptyDisks(List.of(stray));
    assertThat(stray.getStatus().isActive()).isFalse();

    stray.killProcess();
    assertThat(live.getFenceCount()).isZero();
    if (isRestarted) {
      live.killProcess();
      live.startProcess();
    }

    new ProgressResumes(cluster).waitUntilSaved();
    commitBlocks(16);
    assertThat(live.getFenceCount()).isZero();
  }

  /** Bug 1170: the clone's nonce names the original's data directory. */
  @ParameterizedTest(name = "member={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void aProcessThatHasResumedByARollCallSignsNothingBesideItsClone(int member) {
    startCluster(4, member);
    Machine original = getMachine(member);
    Machine clone = getMachine(4);
    List<Machine> machines = cluster.getMachines().subList(0, 4);
    silencedMachine = original;
    machines.forEach(Machine::cutPower);
    machines.forEach(Machine::startProcess);
    machines.forEach(this::waitUntilActive);
    commitBlocks(8);

    clone.cloneMachine(original);
    clone.startProcess();
    waitUntil(() -> clone.getStatus().isActive());
    List<VoteStatement> laterVotes = recordVotes(original, clone.getLog().getCommittedHeight());
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(laterVotes).as("votes of the original while both run").isEmpty();
    assertThat(Stream.of(original, clone))
        .filteredOn(machine -> machine.getStatus() != null && machine.getStatus().isActive())
        .hasSize(1);
  }

  /** Bug 1170: the nonces of a directory's own earlier processes are no evidence against it. */
  @Test
  void aBareQuorumResumesAfterRestartsThatLeaveNoncesUncommitted() {
    startCluster(4);
    getMachine(3).killProcess();
    List<Machine> quorum = cluster.getMachines().subList(0, 3);

    for (int uptimeMs = 0; uptimeMs < 3000; uptimeMs += 20) {
      quorum.forEach(Machine::cutPower);
      quorum.forEach(Machine::startProcess);
      cluster.getScheduler().runFor(uptimeMs);
    }

    quorum.forEach(this::waitUntilActive);
    commitBlocks(8);
  }

  /** Bug 231: the only peers that answer have lost the replacement's claim. */
  @Test
  void anEarlierPlanDoesNotLetEmptiedDisksConfirmAReplacedSurvivor() {
    startCluster(4, 3);
    Machine survivor = getMachine(3);
    List<Machine> emptied = Fixtures.getMachines(cluster, 1, 2);
    SimulatedOperators operators = new SimulatedOperators(cluster);
    restartOnEmptyDisks(emptied);
    operators.submitPlan(operators.signPlan(cluster.getMachines().subList(0, 4)));
    emptied.forEach(this::waitUntilActive);
    // Otherwise it would hold the plan's boundary, and rightly commit that later.
    waitUntil(() -> survivor.getStatus().epoch() == 1);
    Runnable heal = replaceHost(survivor, getMachine(4));
    getMachine(4).killProcess();
    restartOnEmptyDisks(emptied);
    getMachine(0).killProcess();
    long height = survivor.getLog().getCommittedHeight();

    heal.run();
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(survivor.getLog().getCommittedHeight()).isEqualTo(height);
    assertThat(emptied).noneMatch(machine -> machine.getStatus().isActive());
    getMachine(0).startProcess();
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(survivor.getFenceCount()).isOne();
  }

  /** Bug 342. */
  @ParameterizedTest(name = "isDiskEmpty={0}")
  @ValueSource(booleans = {false, true})
  void ofTwoProcessesWithOneMembersKeysTheEarlierExits(boolean isDiskEmpty) {
    startCluster(4, 3);
    if (isDiskEmpty) {
      getMachine(4).wipeDisk();
    }

    getMachine(4).startProcess();
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(getMachine(3).getFenceCount()).isOne();
    waitUntilActive(getMachine(4));
    getMachine(0).killProcess();
    commitBlocks(8);
  }

  /** Bug 342. */
  @Test
  void ofTwoProcessesThatStartTogetherExactlyOneExits() {
    startCluster(4, 3);
    List<Machine> rivals = Fixtures.getMachines(cluster, 3, 4);

    restartOnEmptyDisks(rivals);

    assertThat(rivals).map(Machine::getFenceCount).containsExactlyInAnyOrder(0, 1);
    getMachine(0).killProcess();
    commitBlocks(8);
  }

  /** Bugs 214 and 232: it must not leave the other disk trusted after it has voted. */
  @Test
  void aReplacementThatIsReplacedBeforeItsNonceCommitsSupersedesTheOtherInTurn() {
    startCluster(4, 3);
    Machine first = getMachine(3);
    Machine second = getMachine(4);
    Set<Nonce> nonces = new HashSet<>();
    List<Runnable> heals = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (machine.equals(first)
                && message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)
                && request.engine().isTopLayer()
                && nonces.add(request.nonce())
                && nonces.size() == 1) {
              heals.add(Fixtures.partition(cluster, List.of(first)));
            }
          }
        });
    restartOnEmptyDisks(List.of(first));
    assertThat(first.getStatus().isActive()).isFalse();
    restartOnEmptyDisks(List.of(second));
    waitUntilActive(second);
    second.killProcess();

    heals.forEach(Runnable::run);
    waitUntilActive(first);

    first.killProcess();
    getMachine(0).killProcess();
    second.startProcess();
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(second.getStatus().isActive()).isFalse();
  }

  /**
   * Bug 520: the process is cut off after it has accepted the plan, and before its nonce commits.
   */
  @ParameterizedTest(name = "member={0}")
  @CsvSource({"0", "1", "2", "3"})
  void aProcessThatSignsUnderAPlanIsFencedByItsReplacement(int member) {
    startCluster(4, member);
    Machine earlier = getMachine(member);
    Machine replacement = getMachine(4);
    censoredMember = member;
    restartOnEmptyDisks(List.of(earlier, getMachine((member + 1) % 4)));
    SimulatedOperators operators = new SimulatedOperators(cluster);
    operators.submitPlan(operators.signPlan(cluster.getMachines().subList(0, 4)));
    cluster.getScheduler().runFor(1000);
    Runnable heal = Fixtures.partition(cluster, List.of(earlier));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);
    commitBlocks(4);
    censoredMember = -1;
    replacement.wipeDisk();
    replacement.startProcess();
    waitUntil(() -> replacement.getStatus().isActive());
    List<VoteStatement> laterVotes =
        recordVotes(earlier, replacement.getLog().getCommittedHeight());

    censoredMember = member;
    heal.run();
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(laterVotes).as("votes of the earlier process while both run").isEmpty();
    commitBlocks(8);
    assertThat(earlier.getFenceCount()).isOne();
    assertThat(replacement.getFenceCount()).isZero();
  }

  /** Bug 1176: the plan names the replacement, and never reaches the process that it replaces. */
  @Test
  void aProcessThatAPlanHasReplacedSignsNothingInItsTerm() {
    protocolVersion = ProtocolVersion.LATEST;
    checkReplacedProcessSignsNothing();
    assertThat(getMachine(3).getFenceCount()).isOne();
    assertThat(getMachine(7).getStatus().isActive()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 1176: in version 4, a replaced process votes until the other's nonce is proposed",
      withExceptions = AssertionError.class)
  void aProcessThatAPlanHasReplacedSignsNothingInItsTermInVersion4() {
    protocolVersion = 4;
    checkReplacedProcessSignsNothing();
  }

  private void checkReplacedProcessSignsNothing() {
    startCluster(7, 3);
    Machine earlier = getMachine(3);
    Machine replacement = getMachine(7);
    Runnable heal = Fixtures.partition(cluster, List.of(earlier));
    silencedMachine = replacement;
    restartOnEmptyDisks(Fixtures.getMachines(cluster, 7, 1, 2, 4));
    List<Machine> reporters = Fixtures.getMachines(cluster, 0, 1, 2, 7, 4, 5, 6);
    RecoveryCertificate plan = new SimulatedOperators(cluster).signPlan(reporters);
    reporters.forEach(machine -> machine.submitRecoveryPlan(plan));
    heal.run();
    List<VoteStatement> earlierVotes = recordVotes(earlier, 0);
    List<VoteStatement> replacementVotes = recordVotes(replacement, 0);

    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + STALL_MS);

    Checks.checkState(!replacementVotes.isEmpty(), "the replacement has not voted");
    assertThat(earlierVotes).noneMatch(replacementVotes::contains);
  }

  /** Bug 1176: its disk matches its mark, and the log is stalled when it has reached the term. */
  @ParameterizedTest(name = "receivesPlan={0}")
  @ValueSource(booleans = {false, true})
  void anEarlierHostThatRestartsSignsNothingBesideTheProcessThatAPlanNames(boolean receivesPlan) {
    protocolVersion = ProtocolVersion.LATEST;
    startCluster(7, 3);
    Machine earlier = getMachine(3);
    Machine replacement = getMachine(7);
    earlier.killProcess();
    silencedMachine = replacement;
    censoredMember = 3;
    restartOnEmptyDisks(Fixtures.getMachines(cluster, 7, 1, 2, 4));
    List<Machine> reporters = Fixtures.getMachines(cluster, 0, 1, 2, 7, 4, 5, 6);
    RecoveryCertificate plan = new SimulatedOperators(cluster).signPlan(reporters);
    reporters.forEach(machine -> machine.submitRecoveryPlan(plan));
    List<Statement> signed = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onSignatureSent(Machine machine, Statement statement) {
            if (machine.equals(earlier)) {
              signed.add(statement);
            }
          }
        });

    earlier.startProcess();
    if (receivesPlan) {
      earlier.submitRecoveryPlan(plan);
    }
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + STALL_MS);

    assertThat(cluster.getLatestEpoch().getTerm().number()).isPositive();
    assertThat(signed)
        .noneMatch(
            statement ->
                statement.engine().epoch() > 0
                    || (statement instanceof ViewStatement answer && answer.view().getTerm() > 0)
                    || (statement instanceof VoteStatement vote && vote.view().getTerm() > 0));
    assertThat(earlier.getStatus() == null || !earlier.createRecoveryReport().isDiskTrusted())
        .as("the earlier host has exited or is untrusted")
        .isTrue();
  }

  /** Returns a growing list of the votes of {@code voter} from {@code firstHeight} on. */
  private List<VoteStatement> recordVotes(Machine voter, long firstHeight) {
    List<VoteStatement> votes = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onSignatureSent(Machine machine, Statement statement) {
            if (machine.equals(voter)
                && statement instanceof VoteStatement vote
                && vote.proposal().height() >= firstHeight) {
              votes.add(vote);
            }
          }
        });
    return votes;
  }

  /** Each of {@code movingMembers} gets a second machine, which is not started. */
  private void startCluster(int memberCount, int... movingMembers) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            if (message.getMessage()
                    instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)
                && (sender == censoredMember || silencedNonces.contains(request.nonce()))) {
              return false;
            }
            return !(message.getMessage() instanceof PeerMessage.Scoped scoped
                && (scoped.engine().isTopLayer() || scoped instanceof PeerMessage.Agreement)
                && isDropped.test(scoped.engine()));
          }
        };
    ClusterSpec spec =
        Fixtures.addHooks(
            ClusterSpec.create(memberCount, 1, NetworkProfile.LOCAL)
                .withProtocolVersion(protocolVersion),
            hooks);
    for (int index = 0; index < movingMembers.length; index++) {
      spec =
          spec.withMachine(
              memberCount + index,
              new ClusterSpec.MachineSpec(movingMembers[index], ServerHooks.NONE, true));
    }
    cluster = new Cluster(spec, Fixtures.SEED);
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (machine.equals(silencedMachine)
                && message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)
                && !request.forwarded()) {
              silencedNonces.add(request.nonce());
            }
          }
        });
    cluster.getMachines().subList(0, memberCount).forEach(Machine::startProcess);
    cluster.addClient(new StreamId(0, 0), 100, 0);
    commitBlocks(8);
  }

  /** Returns the action that connects {@code earlier} again. */
  private Runnable replaceHost(Machine earlier, Machine replacement) {
    Runnable heal = Fixtures.partition(cluster, List.of(earlier));
    replacement.wipeDisk();
    replacement.startProcess();
    waitUntilActive(replacement);
    commitBlocks(8);
    return heal;
  }

  private void restartOnEmptyDisks(List<Machine> machines) {
    machines.forEach(Machine::wipeDisk);
    machines.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(STALL_MS);
  }

  private Machine getMachine(int index) {
    return cluster.getMachines().get(index);
  }

  private void commitBlocks(int blockCount) {
    long height = cluster.getCommittedHeight() + blockCount;
    waitUntil(() -> cluster.getCommittedHeight() >= height);
  }

  private void waitUntilActive(Machine machine) {
    waitUntil(() -> machine.getStatus().isActive() && machine.getStatus().isLaneActive());
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getScheduler().runUntil(condition, SnapshotCluster.TIMEOUT_MS)).isTrue();
  }
}
