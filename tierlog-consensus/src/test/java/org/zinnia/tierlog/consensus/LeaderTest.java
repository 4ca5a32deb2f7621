package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.NonceRequest;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.ObjectGraph;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** An engine that leads the first view, among scripted peers. */
@ParameterizedClass
@EnumSource(Tier.class)
class LeaderTest {
  private static final int SIZE = 25;
  private static final int FAULT_COUNT = Quorums.getFaultTolerance(SIZE);

  private final ValidatorFixture fixture;
  private final ScriptedHost host;
  private final List<Integer> faultyMembers;

  /** With the leader, exactly a quorum. */
  private final List<Integer> correctMembers;

  LeaderTest(Tier tier) {
    fixture = new ValidatorFixture(new SigningCluster(SIZE, 1), tier, 0);
    host = fixture.host;
    faultyMembers = fixture.others.subList(0, FAULT_COUNT);
    correctMembers = fixture.others.subList(FAULT_COUNT, SIZE - 1);
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
  }

  /**
   * The time does not advance between a proposal and its certificate, so no timeout is involved.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 8, 15, 16})
  void invalidSharesNeitherDelayCertificatesNorCostMoreThanOneSearch(int precedingValidCount) {
    List<Integer> senders = new ArrayList<>(correctMembers);
    senders.addAll(precedingValidCount, faultyMembers);
    List<Integer> verificationCounts = new ArrayList<>();

    for (int height = 1; height <= 4; height++) {
      Propose proposal = takeProposal();
      assertThat(proposal.proposal().getJustify().getProposal().height()).isEqualTo(height - 1);
      int previousCount = fixture.cluster.getBls().getVerificationCount();
      for (int sender : senders) {
        // A faulty member sends a well-formed share that another key has made.
        int signer = faultyMembers.contains(sender) ? fixture.self : sender;
        fixture.deliver(sender, fixture.createVote(signer, proposal));
      }
      assertThat(host.commits).hasSize(height - 1);
      verificationCounts.add(fixture.cluster.getBls().getVerificationCount() - previousCount);
      fixture.runFor(ValidatorFixture.INTERVAL_MS);
    }

    assertThat(verificationCounts.getFirst()).isLessThanOrEqualTo(SIZE);
    assertThat(verificationCounts.subList(1, 4)).containsOnly(1);
    assertThat(host.commits).allMatch(fixture.validators::verifyCertificate);
    assertThat(host.accusedMembers).isSubsetOf(faultyMembers);
  }

  @Test
  void aMillionMessagesForFutureViewsRetainNothingAndDisplaceNoVote() {
    Propose proposal = takeProposal();
    correctMembers.stream()
        .skip(1)
        .forEach(member -> fixture.deliver(member, fixture.createVote(member, proposal)));
    sendFutureMessages(1);
    int objectCount = ObjectGraph.countReachable(fixture.engine, ScriptedHost.class);

    sendFutureMessages(250_000);

    assertThat(ObjectGraph.countReachable(fixture.engine, ScriptedHost.class))
        .isEqualTo(objectCount);
    assertThat(fixture.cluster.getBls().getVerificationCount()).isZero();
    fixture.deliver(
        correctMembers.getFirst(), fixture.createVote(correctMembers.getFirst(), proposal));
    fixture.runFor(ValidatorFixture.INTERVAL_MS);
    assertThat(takeProposal().proposal().getJustify().getProposal())
        .isEqualTo(proposal.proposal().getRef());
  }

  @Test
  void commitsWithoutAFurtherProposal() {
    Propose proposal = takeProposal();
    VoteStatement commitVote = proposal.proposal().createVoteStatement().toCommitVote();
    correctMembers.forEach(member -> fixture.deliver(member, fixture.createVote(member, proposal)));

    correctMembers.forEach(
        member ->
            fixture.deliver(
                member, new Vote(commitVote, fixture.cluster.sign(member, commitVote))));

    assertThat(host.takeSent(Propose.class)).isEmpty();
    assertThat(host.commits)
        .hasSize(1)
        .allMatch(commit -> commit.commits(proposal.proposal().getRef()))
        .allMatch(fixture.validators::verifyCertificate);
  }

  @Test
  void stopsProposingAtThePipelineDepth() {
    fixture.runFor(ValidatorFixture.TIMEOUT_MS);

    assertThat(host.takeSent(Propose.class)).hasSize(EngineConfig.PIPELINE_DEPTH);
  }

  @Test
  void withoutAQueueAProposalFollowsTheShortestIntervalAndAwaitsNoCertificate() {
    fixture.clock.setQueueDelayUs(0);
    fixture.pollUntilIdle();
    Propose first = takeProposal();

    fixture.runFor(fixture.config.getMinProposalIntervalMs() - 1);
    assertThat(host.takeSent(Propose.class)).isEmpty();
    fixture.runFor(1);
    assertThat(host.takeSent(Propose.class)).hasSize(1);
    correctMembers.forEach(member -> fixture.deliver(member, fixture.createVote(member, first)));
    assertThat(host.takeSent(Propose.class)).isEmpty();
}

@ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCertificateEndsTheIntervalOnlyWithoutAQueue(boolean hasQueue) {
    fixture.clock.setQueueDelayUs(hasQueue ? StepClock.BUSY_QUEUE_DELAY_US : 0);
    Propose first = takeProposal();
    fixture.runFor(ValidatorFixture.INTERVAL_MS - 1);
    correctMembers.forEach(member -> fixture.deliver(member, fixture.createVote(member, first)));

    assertThat(host.takeSent(Propose.class)).hasSize(hasQueue ? 0 : 1);
  }

  @Test
  void resignsInsteadOfProposingInItsOldViewAfterARestart() {
    takeProposal();

    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    assertThat(host.sent).anyMatch(sent -> sent.message() instanceof Resignation);

    fixture.runFor(ValidatorFixture.TIMEOUT_MS);
    assertThat(host.takeSent(Propose.class)).isEmpty();
  }

  @Test
  void aClaimedViewStartsFromTheHighestCertificateThatAPeerReports() {
    Propose certified = takeProposal();
    QuorumCertificate base = fixture.certify(certified);
    long round =
        LongStream.iterate(1, next -> next + 1)
            .filter(next -> fixture.validators.getCandidates(next).getFirst() == fixture.self)
            .findFirst()
            .orElseThrow();
    ViewStatement answer = new ViewStatement(new View(round, 0), base.statement());

    fixture.deliver(
        correctMembers.getFirst(),
        new RoundStart(
            new Progress(fixture.genesis, null, fixture.certifyTimeoutVotes(round - 1))));
    fixture.deliver(correctMembers.getLast(), new Report(new Progress(base, null, null)));
    assertThat(host.takeSent(NewView.class))
        .extracting(NewView::highest)
        .containsExactly(fixture.genesis, base);
    correctMembers.forEach(
        member ->
            fixture.deliver(member, new ViewAnswer(answer, fixture.cluster.sign(member, answer))));

    Propose next = takeProposal();
    assertThat(next.proposal().getParent()).isEqualTo(certified.proposal().getRef());
    assertThat(next.viewCertificate().statement()).isEqualTo(answer);
    assertThat(fixture.validators.verifyCertificate(next.viewCertificate())).isTrue();
  }

  /**
   * Sends four messages for each of {@code roundCount} rounds, up to the largest encodable one.
   * They share one signature, which makes no difference while the engine verifies none.
   */
  private void sendFutureMessages(int roundCount) {
    int sender = faultyMembers.getFirst();
    EngineId engine = fixture.validators.getEngine();
    TimeoutVote timeoutVote = fixture.createTimeoutVote(sender, Limits.MAX_COUNTER - 1);
    for (int index = 0; index < roundCount; index++) {
      long round = index % 2 == 0 ? Limits.MAX_COUNTER - 1 - index : index + 1;
      VoteStatement vote =
          new VoteStatement(engine, new View(round, 0), new ProposalRef(round, Hash.ZERO), null);
      fixture.engine.onMessage(sender, new Vote(vote, timeoutVote.signature()));
      fixture.engine.onMessage(
          sender, new ViewAnswer(new ViewStatement(vote.view(), vote), timeoutVote.signature()));
      fixture.engine.onMessage(
          sender, new TimeoutVote(round, timeoutVote.signature(), timeoutVote.progress()));
      fixture.engine.onMessage(sender, new NonceRequest(engine, new Nonce(round, 0), false));
      host.sent.clear();
    }
  }

  private Propose takeProposal() {
    List<Propose> proposals = host.takeSent(Propose.class);
    assertThat(proposals).hasSize(1);
    return proposals.getFirst();
  }
}
