package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.lab.simulation.invariant.ExactlyOnceInOrder;
import org.zinnia.tierlog.lab.simulation.invariant.InvariantViolation;
import org.zinnia.tierlog.lab.simulation.invariant.LogsAgree;
import org.zinnia.tierlog.lab.simulation.invariant.NoBusyLoop;
import org.zinnia.tierlog.lab.simulation.invariant.NoConflictingVotes;
import org.zinnia.tierlog.lab.simulation.invariant.NoFalseAccusation;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.lab.simulation.invariant.RecoversBeforeSigning;
import org.zinnia.tierlog.lab.simulation.invariant.SavedKeepsIndex;
import org.zinnia.tierlog.lab.simulation.invariant.SignaturesFollowRules;
import org.zinnia.tierlog.lab.simulation.invariant.StatesAgree;
import org.zinnia.tierlog.lab.simulation.invariant.SyncedBeforeSent;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Each invariant reports the fault that it exists to find. */
class PlantedBugTest {
  private static final ClusterSpec FOUR_MEMBERS = ClusterSpec.create(4, 1, NetworkProfile.LOCAL);
  private static final int RUN_MS = 10_000;

  @Test
  void aForkViolatesLogsAgree() {
    assertViolation("another replica", () -> runFork(_ -> new LogsAgree(), false));
  }

  @Test
  void aForkViolatesStatesAgree() {
    assertViolation("has computed", () -> runFork(_ -> new StatesAgree(), false));
  }

  @Test
  void aForkViolatesSavedKeepsIndex() {
    assertViolation("lacks the saved", () -> runFork(SavedKeepsIndex::new, false));
  }

  @Test
  void aLogThatHasAnotherRunAtASavedIndexViolatesSavedKeepsIndex() {
    Cluster cluster = Fixtures.startCluster(FOUR_MEMBERS, _ -> List.of(), 0);
    SavedKeepsIndex invariant = new SavedKeepsIndex(cluster);
    cluster.addObserver(invariant);
    cluster.getScheduler().runFor(RUN_MS);
    Cluster other = Fixtures.startCluster(FOUR_MEMBERS, _ -> List.of(), 1);
    other.getScheduler().runFor(RUN_MS);

    assertViolation(
        "lacks the saved", () -> invariant.checkFinalLog(other.getMachines().getFirst()));
  }

  @Test
  void twinsViolateNoConflictingVotes() {
    assertViolation("votes for both", () -> runFork(_ -> new NoConflictingVotes(), true));
  }

  @Test
  void aVoteAfterAViewAnswerViolatesNoConflictingVotes() {
    Cluster cluster = new Cluster(FOUR_MEMBERS, Fixtures.SEED);
    Machine machine = cluster.getMachines().getFirst();
    VoteStatement vote = cluster.getEpoch(0).getValidators().getGenesisCertificate().statement();
    NoConflictingVotes invariant = new NoConflictingVotes();
    invariant.onSignatureSent(machine, new ViewStatement(new View(1, 0), vote));

    assertViolation(
        "after it has signed in view (1, 0)", () -> invariant.onSignatureSent(machine, vote));
  }

  @Test
  void aVoteForAnUnstoredProposalViolatesSignaturesFollowRules() {
    assertViolation(
        "which it has not stored",
        () ->
            runWithVotes(
                SignaturesFollowRules::new,
                vote -> {
                  VoteStatement statement = vote.statement();
                  ProposalRef other = new ProposalRef(statement.proposal().height(), Hash.ZERO);
                  return new EngineMessage.Vote(
                      new VoteStatement(statement.engine(), statement.view(), other, null),
                      vote.signature());
                }));
  }

  @Test
  void aVoteRightAfterAStartViolatesRecoversBeforeSigning() {
    Cluster cluster = new Cluster(FOUR_MEMBERS, Fixtures.SEED);
    RecoversBeforeSigning invariant = new RecoversBeforeSigning(cluster);
    cluster.addObserver(invariant);
    Machine machine = cluster.getMachines().getFirst();
    machine.startProcess();
    VoteStatement vote = cluster.getEpoch(0).getValidators().getGenesisCertificate().statement();

    assertViolation("before it has recovered", () -> invariant.onSignatureSent(machine, vote));
  }

  @Test
  void tooFewRepliesViolateSavedKeepsIndex() {
    assertViolation(
        "evidence",
        () ->
            runCluster(
                FOUR_MEMBERS,
                cluster ->
                    new Observer() {
                      @Override
                      public void onSaved(SavedCheckpoint saved, Run run) {
                        Reply reply = saved.replies().getFirst();
                        new SavedKeepsIndex(cluster)
                            .onSaved(
                                new SavedCheckpoint(saved.order(), Collections.nCopies(2, reply)),
                                run);
                      }
                    }));
  }

  @Test
  void aRepeatedOrMissingRunViolatesExactlyOnceInOrder() {
    assertViolation(
        "expected index",
        () ->
            runWithRuns(
                runs ->
                    runs.stream().flatMap(run -> Collections.nCopies(2, run).stream()).toList()));
    assertViolation("expected index", () -> runWithRuns(runs -> runs.stream().skip(1).toList()));
  }

  @Test
  void anInstructionOfNoClientViolatesExactlyOnceInOrder() {
    Cluster clusterWithoutClients = new Cluster(FOUR_MEMBERS, Fixtures.SEED);

    assertViolation(
        "no client submitted",
        () -> runCluster(FOUR_MEMBERS, _ -> new ExactlyOnceInOrder(clusterWithoutClients)));
  }

  @Test
  void aVoteAboveTheSyncedOneViolatesSyncedBeforeSent() {
    assertViolation(
        "signature of VoteStatement",
        () ->
            runWithVotes(
                _ -> new SyncedBeforeSent(),
                vote -> {
                  VoteStatement statement = vote.statement();
                  ProposalRef next = new ProposalRef(statement.proposal().height() + 10, Hash.ZERO);
                  return new EngineMessage.Vote(
                      new VoteStatement(statement.engine(), statement.view(), next, null),
                      vote.signature());
                }));
  }

  @Test
  void anAnswerAboveTheSyncedViewViolatesSyncedBeforeSent() {
    assertViolation(
        "signature of ViewStatement",
        () ->
            runWithVotes(
                _ -> new SyncedBeforeSent(),
                vote ->
                    new EngineMessage.ViewAnswer(
                        new ViewStatement(new View(1, 0), vote.statement()), vote.signature())));
  }

  @Test
  void aReplyAboveTheSyncedHeightViolatesSyncedBeforeSent() {
    ServerHooks hooks =
        Fixtures.rewriteMessages(
            message ->
                message instanceof PeerMessage.Agreement(EngineMessage.Vote vote)
                        && vote.reply() != null
                    ? new ReplyMessage.ReplyDelivery(
                        vote.statement().proposal().height() + 1, vote.reply())
                    : message);

    assertViolation(
        "replies for height",
        () -> runCluster(Fixtures.addHooks(FOUR_MEMBERS, hooks), _ -> new SyncedBeforeSent()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatLosesSyncedWritesWithoutAHoleViolatesSyncedBeforeSent(boolean wasDamaged) {
    SyncedBeforeSent invariant = new SyncedBeforeSent();
    Cluster cluster = runCluster(FOUR_MEMBERS, _ -> invariant);
    if (wasDamaged) {
      invariant.onDiskDamaged(cluster.getMachines().getFirst());
    }
    MemoryDisk disk = new MemoryDisk();
    SegmentStore.format(disk, Hash.ZERO, 0);

    try (SegmentStore emptyStore = SegmentStore.open(disk, Hash.ZERO, 0, StoreOptions.DEFAULT)) {
      assertViolation(
          "but had synced",
          () -> invariant.onStarted(cluster.getMachines().getFirst(), emptyStore));
    }
  }

  @Test
  void aWrongSignatureOfAnHonestReplicaViolatesNoFalseAccusation() {
    assertViolation(
        "invalid signature",
        () ->
            runWithVotes(
                _ -> new NoFalseAccusation(),
                vote ->
                    new EngineMessage.Vote(vote.statement(), AggregateSignature.NONE.signature())));
  }

  @Test
  void endlessImmediatePollsViolateNoBusyLoop() {
    Machine machine = new Cluster(FOUR_MEMBERS, Fixtures.SEED).getMachines().getFirst();
    NoBusyLoop invariant = new NoBusyLoop();

    assertViolation(
        "immediate polls",
        () -> IntStream.range(0, 1000).forEach(_ -> invariant.onPolled(machine, true)));
  }

  @Test
  void aDeadLeaderViolatesNoViewChange() {
    Cluster cluster = runCluster(FOUR_MEMBERS, _ -> new NoViewChange());
    cluster
        .getMachines()
        .get(cluster.getEpoch(0).getValidators().getLeader(View.FIRST))
        .killProcess();

    assertViolation("claims view", () -> cluster.getScheduler().runFor(RUN_MS));
  }

  @Test
  void aQuorumThatReturnsLateOrNeverViolatesProgressResumes() {
    Cluster cluster = runCluster(FOUR_MEMBERS, _ -> new LogsAgree());
    Runnable heal = Fixtures.partition(cluster, Fixtures.getMachines(cluster, 0, 1));

    assertViolation("stuck", new ProgressResumes(cluster)::measureRecoveryMs);
    cluster.getScheduler().scheduleAfter(ProgressResumes.BOUND_MS, heal);
    assertViolation("late", new ProgressResumes(cluster)::measureRecoveryMs);
  }

  @Test
  void aReplicaThatStaysCutOffViolatesAllReplicasRecover() {
    Cluster cluster = runCluster(FOUR_MEMBERS, _ -> new LogsAgree());
    Fixtures.partition(cluster, Fixtures.getMachines(cluster, 3));
    cluster.getScheduler().runFor(RUN_MS);

    assertViolation(
        "member 3 has not recovered",
        () -> new AllReplicasRecover(cluster).waitForRecovery(_ -> {}));
  }

  /**
   * Members 0 and 1 have twins, which is one more than f. Each side of a partition then has a
   * quorum.
   */
  private static void runFork(Function<Cluster, Observer> invariant, boolean areTwinsObserved) {
    ClusterSpec spec = FOUR_MEMBERS;
    for (int index : List.of(0, 1, 4, 5)) {
      spec =
          spec.withMachine(
              index, new ClusterSpec.MachineSpec(index % 4, ServerHooks.NONE, areTwinsObserved));
    }
    Cluster cluster = Fixtures.startCluster(spec, created -> List.of(invariant.apply(created)));

    Fixtures.partition(cluster, Fixtures.getMachines(cluster, 0, 1, 2));
    // Clients start after the recovery, so that each stays on its own side.
    cluster.getScheduler().runFor(RUN_MS);
    cluster.addClient(new StreamId(2, 0), 100, 0);
    cluster.addClient(new StreamId(3, 0), 100, 0);
    cluster.getScheduler().runFor(RUN_MS);
  }

  private static void runWithRuns(UnaryOperator<List<StoredRun>> rewriter) {
    runCluster(
        FOUR_MEMBERS,
        cluster ->
            new Observer() {
              private final ExactlyOnceInOrder invariant = new ExactlyOnceInOrder(cluster);

              @Override
              public void onCommitted(Machine machine, BlockContents contents) {
                CommittedBlock block = contents.block();
                invariant.onCommitted(
                    machine,
                    new BlockContents(
                        contents.store(),
                        new CommittedBlock(
                            block.proposal(),
                            null,
                            List.of(),
                            block.batches(),
                            rewriter.apply(block.runs()))));
              }
            });
  }

  private static void runWithVotes(
      Function<Cluster, Observer> invariant, Function<EngineMessage.Vote, EngineMessage> rewriter) {
    ServerHooks hooks =
        Fixtures.rewriteMessages(
            message ->
                message instanceof PeerMessage.Agreement(EngineMessage.Vote vote)
                    ? new PeerMessage.Agreement(rewriter.apply(vote))
                    : message);
    runCluster(Fixtures.addHooks(FOUR_MEMBERS, hooks), invariant);
  }

  private static Cluster runCluster(ClusterSpec spec, Function<Cluster, Observer> invariant) {
    Cluster cluster = Fixtures.startCluster(spec, created -> List.of(invariant.apply(created)), 0);
    cluster.getScheduler().runFor(RUN_MS);
    return cluster;
  }

  private static void assertViolation(String expectedText, ThrowingCallable run) {
    assertThatThrownBy(run)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining(expectedText);
  }
}
