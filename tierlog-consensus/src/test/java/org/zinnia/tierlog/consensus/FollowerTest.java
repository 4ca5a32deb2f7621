package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** An engine that does not lead, among scripted peers. */
@ParameterizedClass
@EnumSource(Tier.class)
class FollowerTest {
  private final ValidatorFixture fixture;
  private final ScriptedHost host;
  private final QuorumCertificate genesis;
  private final int leader;
  private final int faultyMember;

  FollowerTest(Tier tier) {
    fixture = new ValidatorFixture(new SigningCluster(7, 1), tier, 1);
    host = fixture.host;
    genesis = fixture.genesis;
    leader = fixture.others.getFirst();
    faultyMember = fixture.others.getLast();
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
  }

  /** Ways to claim a quorum that has not signed. */
  enum Forgery {
    ONE_SIGNER_TOO_FEW,
    REPEATED_SIGNER,
    REPEATED_SIGNER_UNDER_ANOTHER_BIT,
    NON_MEMBER
  }

  @ParameterizedTest
  @EnumSource(Forgery.class)
  void certificatesWithARepeatedSignerANonMemberOrTooFewSignersAreRejected(Forgery forgery) {
    assertThat(Engine.class.desiredAssertionStatus()).as("Java assertions").isFalse();
    Propose first = fixture.createProposal(View.FIRST, genesis);
    VoteStatement commit =
        fixture.createProposal(View.FIRST, fixture.certify(first)).proposal().createVoteStatement();
    TimeoutStatement timeoutVotes = new TimeoutStatement(commit.engine(), 0);
    Propose later = fixture.createProposal(new View(1, 0), genesis);
    ViewStatement answers = later.viewCertificate().statement();
    List<Integer> senders = fixture.others.subList(1, 4);

    fixture.deliver(
        senders.get(0), new Heartbeat(new QuorumCertificate(commit, forge(forgery, commit))));
    fixture.deliver(
        senders.get(1),
        new Report(
            new Progress(
                genesis,
                null,
                new TimeoutCertificate(timeoutVotes, forge(forgery, timeoutVotes), null))));
    fixture.deliver(
        senders.get(2),
        new Propose(later.proposal(), new ViewCertificate(answers, forge(forgery, answers))));

    assertThat(host.accusedMembers).isEqualTo(senders);
    assertUnchangedAndWorking();
  }

  @Test
  void staysSilentOnMessagesThatNobodyWasEntitledToSend() {
    Propose proposal = fixture.createProposal(View.FIRST, genesis);
    ViewStatement answer = new ViewStatement(View.FIRST, genesis.statement());
    int outsider = fixture.validators.getSize();

    fixture.deliver(faultyMember, proposal);
    fixture.deliver(outsider, proposal);
    fixture.deliver(
        outsider, new RecoveryQuery(genesis.statement().engine(), new Nonce(3, 4), false));
    fixture.deliver(faultyMember, fixture.createVote(faultyMember, proposal));
    fixture.deliver(
        faultyMember, new ViewAnswer(answer, fixture.cluster.sign(faultyMember, answer)));
    fixture.deliver(
        faultyMember,
        new RecoveryAnswer(new Nonce(3, 4), new Progress(genesis, genesis, null), true));
    fixture.deliver(faultyMember, new Heartbeat(genesis));

    assertThat(host.sent).isEmpty();
    assertUnchangedAndWorking();
  }

  @Test
  void aProposalOutsideThePipelineOrWithoutAnAnchorMarksItsSenderFaulty() {
    ProposalRef distant = new ProposalRef(EngineConfig.PIPELINE_DEPTH, Hash.ZERO);
    Proposal unanchored = fixture.createProposal(new View(1, 0), genesis).proposal();

    fixture.deliver(fixture.others.get(1), fixture.createProposal(View.FIRST, distant, genesis));
    fixture.deliver(fixture.others.get(2), new Propose(unanchored, null));

    assertThat(host.accusedMembers).isEqualTo(fixture.others.subList(1, 3));
    assertUnchangedAndWorking();
  }

  @Test
  void onlyTheResignationOfTheCurrentLeaderCausesATimeoutVote() {
    Resignation resignation = new Resignation(fixture.validators.getEngine(), View.FIRST);
    fixture.deliver(faultyMember, resignation);
    fixture.deliver(leader, new Resignation(resignation.engine(), new View(1, 0)));
    fixture.runFor(2 * ValidatorFixture.ROUND_TRIP_MS);
    assertThat(host.sent).isEmpty();

    fixture.deliver(leader, resignation);
    fixture.runFor(2 * ValidatorFixture.ROUND_TRIP_MS);
    assertThat(host.takeSent(TimeoutVote.class)).extracting(TimeoutVote::round).containsExactly(0L);
  }

  @Test
  void aFaultyMemberCausesOnlyOneVerification() {
    VoteStatement statement =
        fixture.createProposal(View.FIRST, genesis).proposal().createVoteStatement();
    Heartbeat forged =
        new Heartbeat(
            new QuorumCertificate(
                statement, forge(Forgery.REPEATED_SIGNER_UNDER_ANOTHER_BIT, statement)));

    IntStream.range(0, 100).forEach(_ -> fixture.deliver(faultyMember, forged));

    assertThat(fixture.cluster.getBls().getVerificationCount()).isOne();
  }

  @Test
  void replayedCertificatesCauseNoVerification() {
    List<QuorumCertificate> certificates = new ArrayList<>(List.of(genesis));
    while (certificates.size() < 40) {
      Propose proposal = fixture.createProposal(View.FIRST, certificates.getLast());
      fixture.deliver(leader, proposal);
      certificates.add(fixture.certify(proposal));
    }
    certificates.removeLast();
    int verificationCount = fixture.cluster.getBls().getVerificationCount();

    for (QuorumCertificate certificate : certificates) {
      Propose leaderless =
          fixture.createProposal(new View(1, fixture.validators.getSize()), certificate);
      for (int sender : List.of(faultyMember, leader)) {
        fixture.deliver(sender, fixture.createProposal(View.FIRST, certificate));
        fixture.deliver(sender, new Heartbeat(certificate));
        fixture.deliver(sender, leaderless);
        fixture.deliver(sender, new Heartbeat(fixture.certify(leaderless)));
      }
    }

    assertThat(fixture.cluster.getBls().getVerificationCount()).isEqualTo(verificationCount);
  }

  @Test
  void aRepeatedClaimIsAnsweredOnceInARoundTrip() {
    View view = fixture.findPeerView();
    int candidate = fixture.validators.getLeader(view);
    NewView newView = fixture.createNewView(view, genesis);
    fixture.deliver(candidate, newView);

    for (int roundTrip = 0; roundTrip < 2; roundTrip++) {
      fixture.runFor(ValidatorFixture.ROUND_TRIP_MS);
      host.sent.clear();
      IntStream.range(0, 10).forEach(_ -> fixture.deliver(candidate, newView));

      assertThat(host.sent).filteredOn(sent -> sent.message() instanceof ViewAnswer).hasSize(1);
    }
  }

  @Test
  void anEquivocatingLeaderGetsOneVoteForAHeightAndARetransmissionGetsTheSameVote() {
    Propose first = fixture.createProposal(View.FIRST, genesis);
    fixture.deliver(leader, first);
    fixture.deliver(leader, fixture.createProposal(View.FIRST, genesis));
    fixture.deliver(leader, first);

    ScriptedHost.Sent vote = new ScriptedHost.Sent(leader, fixture.createVote(fixture.self, first));
    assertThat(host.sent).containsExactly(vote, vote);
  }

  @Test
  void answersANewViewOnlyFromItsLeaderAndThenLeavesTheOldView() {
    View view = fixture.findPeerView();
    int newLeader = fixture.validators.getLeader(view);
    NewView newView = fixture.createNewView(view, genesis);

    fixture.deliver(newLeader == leader ? faultyMember : leader, newView);
    assertThat(host.takeSent(ViewAnswer.class)).isEmpty();

    fixture.deliver(newLeader, newView);
    assertThat(host.takeSent(ViewAnswer.class))
        .extracting(ViewAnswer::statement)
        .containsExactly(new ViewStatement(view, genesis.statement()));

    fixture.deliver(leader, fixture.createProposal(View.FIRST, genesis));
    assertThat(host.takeSent(Vote.class)).isEmpty();
  }

  @Test
  void doesNotAnswerANewViewWhoseCertificateIsForged() {
    View view = fixture.findPeerView();
    VoteStatement base =
        fixture.createProposal(View.FIRST, genesis).proposal().createVoteStatement();
    QuorumCertificate forged = new QuorumCertificate(base, forge(Forgery.ONE_SIGNER_TOO_FEW, base));

    fixture.deliver(fixture.validators.getLeader(view), fixture.createNewView(view, forged));

    assertThat(host.takeSent(ViewAnswer.class)).isEmpty();
    assertThat(fixture.engine.getView()).isEqualTo(View.FIRST);
  }

  /** A corrupted committee can sign these, and its correct members also vote in tier 2. */
  @Test
  void ignoresCertifiedViewsThatHaveNoLeaderOrNoNextRound() {
    for (View view :
        List.of(new View(1, fixture.validators.getSize()), new View(Limits.MAX_COUNTER, 0))) {
      Propose proposal = fixture.createProposal(view, genesis);
      fixture.deliver(faultyMember, proposal);
      fixture.deliver(faultyMember, new Heartbeat(fixture.certify(proposal)));
    }
    fixture.deliver(
        faultyMember,
        new Report(
            new Progress(genesis, null, fixture.certifyTimeoutVotes(Limits.MAX_COUNTER - 1))));
    fixture.runFor(10 * ValidatorFixture.TIMEOUT_MS);

    assertThat(host.takeSent(TimeoutVote.class)).extracting(TimeoutVote::round).containsExactly(0L);
    assertUnchangedAndWorking();
  }

  private AggregateSignature forge(Forgery forgery, Statement statement) {
    ValidatorSet validators = fixture.validators;
    AggregateSignature partial =
        fixture.cluster.signAll(
            validators, statement, fixture.others.subList(0, validators.getQuorum() - 1));
    if (forgery == Forgery.ONE_SIGNER_TOO_FEW) {
      return partial;
    }
    BitSet signers = (BitSet) partial.signers().clone();
    Signer lastSigner = fixture.cluster.getVoteSigner(leader);
    if (forgery == Forgery.REPEATED_SIGNER_UNDER_ANOTHER_BIT) {
      signers.set(signers.nextClearBit(0));
    } else if (forgery == Forgery.NON_MEMBER) {
      signers.set(validators.getSize());
      lastSigner = fixture.cluster.getBls().createSigner(SigningCluster.createHash(-7).toBytes());
    }
    Bytes lastShare = lastSigner.sign(validators.createMessage(statement));
    return new AggregateSignature(
        signers, fixture.cluster.getBls().aggregate(List.of(partial.signature(), lastShare)));
  }

  /** Bug 1041: the votes for such a header committed nothing. */
  @Test
  void aJustifyWithoutSignersGetsNoVoteEvenIfItsStatementIsVerified() {
    Propose first = fixture.createProposal(View.FIRST, genesis);
    QuorumCertificate certificate = fixture.certify(first);
    fixture.deliver(leader, first);
    fixture.deliver(leader, new Heartbeat(certificate));
    host.sent.clear();

    fixture.deliver(
        leader,
        fixture.createProposal(
            View.FIRST, new QuorumCertificate(certificate.statement(), AggregateSignature.NONE)));

    assertThat(host.takeSent(Vote.class)).isEmpty();
    assertThat(host.accusedMembers).containsExactly(leader);
  }

  /** Bug 1041: each heartbeat counted as the progress of an idle lane. */
  @Test
  void anAncestorThatTheLeaderHasNotSentNeedsItsCommitToo() {
    assumeTrue(fixture.config.mayIdle());
    Propose first = fixture.createProposal(View.FIRST, genesis);
    QuorumCertificate certificate = fixture.certify(first);
    VoteStatement commitVote = certificate.statement().toCommitVote();
    Heartbeat heartbeat =
        new Heartbeat(new QuorumCertificate(commitVote, fixture.signWithoutSelf(commitVote)));
    fixture.deliver(leader, first);
    fixture.deliver(leader, heartbeat);
    Proposal ancestor = fixture.createProposal(View.FIRST, certificate).proposal();
    host.hold(ancestor);
    Proposal empty =
        new Proposal(
            View.FIRST, ancestor.getRef(), certificate, List.of(), BatchBody.EMPTY.getBatch());
    fixture.deliver(leader, new Propose(empty, null));

    for (int elapsedMs = 0;
        elapsedMs < 3 * ValidatorFixture.TIMEOUT_MS;
        elapsedMs += ValidatorFixture.INTERVAL_MS) {
      fixture.deliver(leader, heartbeat);
      fixture.runFor(ValidatorFixture.INTERVAL_MS);
    }

    assertThat(host.timeoutCauses).contains(TimeoutCause.LATE_COMMIT);
  }

  private void assertUnchangedAndWorking() {
    assertThat(host.durableState).isEqualTo(EngineState.createInitial(fixture.validators));
    assertThat(host.commits).isEmpty();
    assertThat(host.takeSent(Vote.class)).isEmpty();

    Propose first = fixture.createProposal(View.FIRST, genesis);
    Propose second = fixture.createProposal(View.FIRST, fixture.certify(first));
    fixture.deliver(leader, first);
    fixture.deliver(leader, second);
    fixture.deliver(leader, new Heartbeat(fixture.certify(second)));

    assertThat(host.takeSent(Vote.class))
        .filteredOn(vote -> !vote.statement().isCommitVote())
        .containsExactly(
            fixture.createVote(fixture.self, first), fixture.createVote(fixture.self, second));
    assertThat(host.commits)
        .extracting(QuorumCertificate::getCommitted)
        .containsExactly(first.proposal().getRef());
  }
}
