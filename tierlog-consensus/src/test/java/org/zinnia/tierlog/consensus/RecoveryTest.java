package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** An engine that has just restarted, among scripted peers. */
@ParameterizedClass
@EnumSource(Tier.class)
class RecoveryTest {
  private static final int STALL_MS = 2 * ValidatorFixture.TIMEOUT_MS;

  private final ValidatorFixture fixture;
  private final int leader;

  RecoveryTest(Tier tier) {
    fixture = new ValidatorFixture(new SigningCluster(4, 1), tier, 1);
    leader = fixture.others.getFirst();
    fixture.startEngine(RecoveryStage.WAITING);
  }

  @Test
  void votesOnlyAboveTheCommitOfItsOwnNonce() {
    fixture.host.isDiskTrusted = false;
    QuorumCertificate otherCommit = commitNonce(fixture.genesis, new Nonce(8, 9));
    assertThat(fixture.engine.isActive()).isFalse();

    QuorumCertificate commit = commitNonce(otherCommit, ValidatorFixture.NONCE);
    assertThat(fixture.host.takeSent(Vote.class)).isEmpty();
    assertThat(fixture.host.durableState.lock()).isEqualTo(commit);
    assertThat(fixture.host.isDiskTrusted).isTrue();

    Propose next = fixture.createProposal(View.FIRST, commit);
    fixture.deliver(leader, next);
    assertThat(fixture.host.takeSent(Vote.class))
        .containsExactly(fixture.createVote(fixture.self, next));
  }

  @Test
  void doesNotAnswerANewViewBeforeItHasRecovered() {
    View view = fixture.findPeerView();
    fixture.deliver(
        fixture.validators.getLeader(view), fixture.createNewView(view, fixture.genesis));

    assertThat(fixture.host.takeSent(ViewAnswer.class)).isEmpty();
  }

  @Test
  void resumesFromATrustedDiskAtOnceWhenAllValidatorsHaveAnswered() {
    assertThat(fixture.engine.isActive()).isFalse();

    completeRollCall(ValidatorFixture.NONCE);

    assertThat(fixture.engine.isActive()).isTrue();
  }

  @Test
  void resumesAGraceAfterAQuorumHasAnswered() {
    deliverRollCallResult(ValidatorFixture.NONCE, fixture.others);

    fixture.runFor(fixture.config.getRollCallGraceMs() - 1);
    assertThat(fixture.engine.isActive()).isFalse();

    fixture.runFor(1);
    assertThat(fixture.engine.isActive()).isTrue();
  }

  @Test
  void doesNotResumeOnFewerAnswersThanAQuorum() {
    deliverRollCallResult(ValidatorFixture.NONCE, fixture.others.subList(0, 2));
    fixture.runFor(10 * STALL_MS);

    assertThat(fixture.engine.isActive()).isFalse();
  }

  @Test
  void locksOnACertificateThatArrivesDuringTheGrace() {
    QuorumCertificate later = fixture.certify(fixture.createProposal(View.FIRST, fixture.genesis));
    deliverRollCallResult(ValidatorFixture.NONCE, fixture.others);

    fixture.deliver(leader, new EngineMessage.RollCall(Hash.ZERO, new Progress(later, null, null)));
    fixture.runFor(fixture.config.getRollCallGraceMs());

    assertThat(fixture.host.durableState.lock()).isEqualTo(later);
  }

  @Test
  void answersARollCallOnlyAfterATimeoutWithoutACommit() {
    QuorumCertificate commit =
        commitNonce(commitNonce(fixture.genesis, ValidatorFixture.NONCE), new Nonce(8, 9));

    fixture.deliver(
        leader, new EngineMessage.RollCall(Hash.ZERO, new Progress(commit, commit, null)));
    fixture.runFor(ValidatorFixture.TIMEOUT_MS - 1);
    assertThat(fixture.host.takeSent(EngineMessage.RollCallAnswer.class)).isEmpty();

    fixture.runFor(1);
    assertThat(fixture.host.takeSent(EngineMessage.RollCallAnswer.class)).hasSize(1);
  }

  @Test
  void reportsAHigherCertificateInPlaceOfAnAnswerToARollCall() {
    QuorumCertificate later = fixture.certify(fixture.createProposal(View.FIRST, fixture.genesis));
    fixture.deliver(leader, new Heartbeat(later));

    fixture.deliver(
        leader, new EngineMessage.RollCall(Hash.ZERO, new Progress(fixture.genesis, null, null)));
    fixture.runFor(ValidatorFixture.ROUND_TRIP_MS);

    assertThat(fixture.host.takeSent(EngineMessage.class))
        .contains(new EngineMessage.Report(new Progress(later, null, null)))
        .noneMatch(EngineMessage.RollCallAnswer.class::isInstance);
  }

  @Test
  void aNonceThatWasDrawnBeforeARivalsCommitDoesNotCount() {
    fixture.host.rivalNonces.add(new Nonce(6, 7));
    fixture.host.nextNonce = new Nonce(8, 9);

    QuorumCertificate commit =
        commitNonce(commitNonce(fixture.genesis, new Nonce(6, 7)), ValidatorFixture.NONCE);
    assertThat(fixture.engine.isActive()).isFalse();

    commitNonce(commit, new Nonce(8, 9));
    assertThat(fixture.engine.isActive()).isTrue();
  }

  @Test
  void aFencedValidatorNeitherVotesNorRequestsANonce() {
    QuorumCertificate commit = commitNonce(fixture.genesis, ValidatorFixture.NONCE);
    fixture.host.sent.clear();

    fixture.host.isFenced = true;
    fixture.deliver(leader, fixture.createProposal(View.FIRST, commit));
    fixture.runFor(STALL_MS);

    assertThat(fixture.host.takeSent(EngineMessage.class))
        .noneMatch(
            message -> message instanceof Vote || message instanceof EngineMessage.NonceRequest);
  }

  /** Bug 335. */
  @Test
  void aForgottenOwnVoteAlsoCountsAfterTheNonceHasCommitted() {
    QuorumCertificate commit = commitNonce(fixture.genesis, ValidatorFixture.NONCE);
    VoteStatement statement =
        fixture.createProposal(View.FIRST, commit).proposal().createVoteStatement();

    fixture.deliver(
        leader,
        new Heartbeat(
            new QuorumCertificate(
                statement,
                fixture.cluster.signAll(
                    fixture.validators, statement, fixture.validators.getMembers()))));

    assertThat(fixture.host.isDiskTrusted).isFalse();
    assertThat(fixture.engine.isActive()).isFalse();
  }

  @Test
  void neverResumesFromAnUntrustedDisk() {
    fixture.host.isDiskTrusted = false;
    completeRollCall(ValidatorFixture.NONCE);
    fixture.runFor(10 * STALL_MS);
    assertThat(fixture.engine.isActive()).isFalse();
  }

  @Test
  void resumesOnlyOnceItHoldsTheCommitThatAPeerReports() {
    Propose first = fixture.createProposal(View.FIRST, fixture.genesis);
    QuorumCertificate commit =
        fixture.certify(fixture.createProposal(View.FIRST, fixture.certify(first)));
    fixture.deliver(
        leader,
        fixture.createRollCallResult(
            ValidatorFixture.NONCE,
            new Progress(commit, commit, null),
            fixture.validators.getMembers()));
    assertThat(fixture.engine.isActive()).isFalse();

    fixture.host.hold(first.proposal());
    fixture.pollUntilIdle();
    assertThat(fixture.engine.isActive()).isTrue();
  }

  @Test
  void clearsAMarkerThatTheOtherTierSetsOnlyByANewNonce() {
    QuorumCertificate commit = commitNonce(fixture.genesis, ValidatorFixture.NONCE);

    fixture.host.nextNonce = new Nonce(8, 9);
    fixture.host.onUnknownSignature();
    fixture.pollUntilIdle();
    assertThat(fixture.host.isDiskTrusted).isFalse();

    commitNonce(commit, new Nonce(8, 9));
    assertThat(fixture.host.isDiskTrusted).isTrue();
  }

  @Test
  void sendsTimeoutVoteWhileRecoveringOnceTheLeaderIsSilentForAThirdOfATimeout() {
    QuorumCertificate commit = commitNonce(fixture.genesis, new Nonce(8, 9));
    fixture.runFor(ValidatorFixture.TIMEOUT_MS / 4);
    fixture.deliver(leader, fixture.createProposal(View.FIRST, commit));

    fixture.runFor(ValidatorFixture.TIMEOUT_MS / 3 - 1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isEmpty();
    fixture.runFor(1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isNotEmpty();
  }

  @Test
  void votesToReplaceASilentFirstLeaderAfterTwoTimeouts() {
    completeRollCall(ValidatorFixture.NONCE);

    fixture.runFor(STALL_MS - 1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isEmpty();
    fixture.runFor(ValidatorFixture.TIMEOUT_MS / 2);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isNotEmpty();
  }

  @Test
  void aLaneIsNotIdleWhileThisValidatorAwaitsItsRecovery() {
    Propose first = fixture.createProposal(View.FIRST, fixture.genesis);
    QuorumCertificate commit =
        fixture.certify(fixture.createProposal(View.FIRST, fixture.certify(first)));
    for (int count = 0; count < 24; count++) {
      fixture.deliver(leader, new Heartbeat(commit));
      fixture.runFor(ValidatorFixture.TIMEOUT_MS / 4);
    }

    assertThat(fixture.host.timeoutCauses).isNotEmpty().doesNotContain(TimeoutCause.SILENCE);
  }

  @Test
  void waitsForAFirstLeaderThatSendsKeepalivesWhileItRecovers() {
    completeRollCall(ValidatorFixture.NONCE);
    fixture.runFor(STALL_MS - 1);
    for (int count = 0; count < 4; count++) {
      fixture.deliver(leader, fixture.createKeepalive(View.FIRST, 0));
      fixture.runFor(ValidatorFixture.TIMEOUT_MS / 4 - 1);
    }

    assertThat(fixture.host.takeSent(TimeoutVote.class)).isEmpty();
  }

  @Test
  void aRollCallForAnEarlierProcessDoesNotCount() {
    completeRollCall(new Nonce(8, 9));
    fixture.runFor(10 * STALL_MS);
    assertThat(fixture.engine.isActive()).isFalse();

    completeRollCall(ValidatorFixture.NONCE);
    assertThat(fixture.engine.isActive()).isTrue();
  }

  @Test
  void aCertificateWithAForgottenOwnVoteForbidsResumingFromTheDisk() {
    VoteStatement statement =
        fixture.createProposal(View.FIRST, fixture.genesis).proposal().createVoteStatement();
    List<Integer> signers = List.of(fixture.self, leader, fixture.others.getLast());
    fixture.deliver(
        leader,
        new Heartbeat(
            new QuorumCertificate(
                statement, fixture.cluster.signAll(fixture.validators, statement, signers))));

    completeRollCall(ValidatorFixture.NONCE);
    fixture.runFor(10 * STALL_MS);

    assertThat(fixture.host.isDiskTrusted).isFalse();
    assertThat(fixture.engine.isActive()).isFalse();
  }

  /** Bug 521: locking on that certificate skipped the change of the leader. */
  @Test
  void followsTheLeaderOfALaterViewWhoseCertificateHasAForgottenOwnVote() {
    View view =
        Stream.of(new View(1, 0), new View(2, 0))
            .filter(later -> fixture.validators.getLeader(later) != leader)
            .findFirst()
            .orElseThrow();
    ProposalRef ref = fixture.createProposal(View.FIRST, fixture.genesis).proposal().getRef();
    VoteStatement statement = new VoteStatement(fixture.validators.getEngine(), view, ref, null);
    List<Integer> signers = List.of(fixture.self, leader, fixture.others.getLast());

    fixture.deliver(
        leader,
        new Heartbeat(
            new QuorumCertificate(
                statement, fixture.cluster.signAll(fixture.validators, statement, signers))));

    assertThat(fixture.host.isDiskTrusted).isFalse();
    assertThat(fixture.engine.getLeader()).isEqualTo(fixture.validators.getLeader(view));
  }

  /** Bug 160: the three lost disks were a quorum, and may have voted in any round. */
  @Test
  void aLaneThatHasLostAWholeQuorumOfDisksSignsInNoRound() {
    stallLane(1);

    assertThat(isViewAnswered(1)).isFalse();
    assertThat(isViewAnswered(2)).isFalse();
  }

  /** Bug 160: it may have voted in round 1 although the trusted members are still in round 0. */
  @Test
  void aResumedLaneSkipsTheRoundThatTheOthersMayHaveAuthorised() {
    stallLane(2);

    assertThat(isViewAnswered(1)).isFalse();
    assertThat(isViewAnswered(2)).isEqualTo(!fixture.validators.getEngine().isTopLayer());
  }

  private boolean isViewAnswered(long round) {
    View view =
        new View(round, fixture.validators.getLeader(new View(round, 0)) == fixture.self ? 1 : 0);
    fixture.deliver(
        fixture.validators.getLeader(view), fixture.createNewView(view, fixture.genesis));
    // The first candidate claims the round, and answers itself.
    return !fixture.host.takeSent(ViewAnswer.class).isEmpty()
        || !fixture.host.takeSent(NewView.class).isEmpty();
  }

  private void stallLane(int trustedCount) {
    fixture.host.isDiskTrusted = false;
    fixture.pollUntilIdle();
    for (int index = 0; index < fixture.others.size(); index++) {
      fixture.deliver(
          fixture.others.get(index),
          new RecoveryAnswer(
              ValidatorFixture.NONCE,
              new Progress(fixture.genesis, null, null),
              index < trustedCount));
    }
    fixture.runFor(2 * STALL_MS);
  }

  private QuorumCertificate commitNonce(QuorumCertificate justify, Nonce nonce) {
    Propose carrier = fixture.createProposal(View.FIRST, justify, nonce);
    Propose child = fixture.createProposal(View.FIRST, fixture.certify(carrier));
    QuorumCertificate commit = fixture.certify(child);
    List.of(carrier, child, new Heartbeat(commit))
        .forEach(message -> fixture.deliver(leader, message));
    fixture.engine.onCommitted(carrier.proposal());
    fixture.pollUntilIdle();
    return commit;
  }

  private void completeRollCall(Nonce nonce) {
    deliverRollCallResult(nonce, fixture.validators.getMembers());
  }

  private void deliverRollCallResult(Nonce nonce, List<Integer> signers) {
    fixture.deliver(
        fixture.others.getLast(),
        fixture.createRollCallResult(nonce, new Progress(fixture.genesis, null, null), signers));
  }
}
