package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.ROUND_TRIP_MS;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;

/** Thirteen validators, so a majority is 7 and a quorum 9. This one is candidate 0 of round 1. */
class MajorityTimeoutTest {
  private static final int MAJORITY = 7;
  private static final int QUORUM = 9;

  private ValidatorFixture fixture = startValidator(ProtocolVersion.LATEST, 0);

  @ParameterizedTest
  @CsvSource({"6, true, 7", "6, false, 9", "5, true, 9"})
  void aMajorityEndsOnlyARoundWithACommit(int version, boolean hasCommit, int expectedVoteCount) {
    fixture = startValidator(version, 0);
    if (hasCommit) {
      fixture.engine.onVerifiedCertificate(createCommit(View.FIRST));
    }
    loseLeader();

    // This validator's own vote counts too.
    receiveTimeoutVotes(expectedVoteCount - 2, 0);
    assertThat(takeClaims()).isEmpty();
    receiveTimeoutVotes(expectedVoteCount - 1, 0);
    assertThat(takeClaims()).containsExactly(new View(1, 0));
  }

  @Test
  void aCandidateThatHearsTheLeaderNeedsAQuorumAsForATransfer() {
    fixture.engine.onVerifiedCertificate(createCommit(View.FIRST));

    receiveTimeoutVotes(QUORUM - 1, 0);
    assertThat(takeClaims()).isEmpty();
    receiveTimeoutVotes(QUORUM, 0);
    assertThat(takeClaims()).containsExactly(new View(1, 0));
  }

  @Test
  void anInvalidVoteIsReplacedByALaterOne() {
    fixture.engine.onVerifiedCertificate(createCommit(View.FIRST));
    loseLeader();
    int forger = fixture.others.getLast();
    fixture.deliver(forger, fixture.createTimeoutVote(fixture.others.getFirst(), 0));

    receiveTimeoutVotes(MAJORITY - 2, 0);
    assertThat(takeClaims()).isEmpty();
    assertThat(fixture.host.accusedMembers).containsExactly(forger);
    receiveTimeoutVotes(MAJORITY - 1, 0);
    assertThat(takeClaims()).containsExactly(new View(1, 0));
  }

  /** A corrupted committee can certify that round. */
  @Test
  void votesAboutTheLastPossibleRoundCauseNoBusyLoop() {
    long round = Limits.MAX_COUNTER - 1;
    fixture.engine.onVerifiedCertificate(createCommit(new View(round, 0)));
    fixture.engine.onConnectionLost(fixture.engine.getLeader());
    for (int member : fixture.others.subList(0, QUORUM)) {
      fixture.engine.onMessage(member, fixture.createTimeoutVote(member, round));
    }

    for (int count = 0; count < 5; count++) {
      fixture.clock.beginPoll();
      fixture.engine.poll();
    }

    assertThat(fixture.clock.isPollDue()).isFalse();
  }

  @Test
  void theStoredCertificateProvesItselfAfterARestart() {
    QuorumCertificate commit = createCommit(View.FIRST);
    receiveCertificate(0, MAJORITY, commit);
    TimeoutCertificate stored = fixture.host.durableState.timeoutVotes();

    assertThat(stored.commit()).isEqualTo(commit);
    CodecAssertions.assertCanonical(fixture.host.durableState, EngineState::decode);
    assertThat(fixture.createPeers().verify(fixture.others.getFirst(), stored)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"no commit", "another round", "not a commit", "forged", "a minority"})
  void anUnfoundedCertificateIsRefused(String defect) {
    QuorumCertificate commit = createCommit(View.FIRST);
    switch (defect) {
      case "no commit" -> receiveCertificate(0, QUORUM - 1, null);
      case "another round" -> receiveCertificate(1, QUORUM - 1, commit);
      case "not a commit" ->
          receiveCertificate(
              0, QUORUM - 1, fixture.certify(fixture.createProposal(View.FIRST, fixture.genesis)));
      case "forged" ->
          receiveCertificate(
              0,
              QUORUM - 1,
              new QuorumCertificate(commit.statement(), createCommit(View.FIRST).signature()));
      default -> receiveCertificate(0, MAJORITY - 1, commit);
    }

    assertThat(fixture.host.durableState.timeoutVotes()).isNull();
    assertThat(fixture.host.accusedMembers).containsExactly(fixture.others.getFirst());
  }

  @Test
  void aCandidateThatLacksACommittedProposalClaimsOnlyAfterTheOthers() {
    Propose first = fixture.createProposal(View.FIRST, fixture.genesis);
    fixture.engine.onVerifiedCertificate(
        fixture.certify(fixture.createProposal(View.FIRST, fixture.certify(first))));
    loseLeader();

    fixture
        .validators
        .getCandidates(1)
        .subList(1, MAJORITY)
        .forEach(member -> fixture.deliver(member, fixture.createTimeoutVote(member, 0)));
    fixture.runFor(3 * ROUND_TRIP_MS - 1);
    assertThat(takeClaims()).isEmpty();
    fixture.runFor(1);
    assertThat(takeClaims()).containsExactly(new View(1, 0));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "20, 0, true", "20, 20, false"})
  void theSecondCandidateWaitsForTheFirstUnlessThatIsSlowerThanTheRest(
      int firstLagMs, int otherLagMs, boolean isClaimExpected) {
    fixture = startValidator(ProtocolVersion.LATEST, 1);
    fixture.engine.onVerifiedCertificate(createCommit(View.FIRST));
    loseLeader();
    List<Integer> candidates = fixture.validators.getCandidates(1);

    fixture.deliver(
        candidates.getFirst(), fixture.createTimeoutVote(candidates.getFirst(), 0, firstLagMs));
    for (int member : candidates.subList(2, MAJORITY)) {
      fixture.deliver(member, fixture.createTimeoutVote(member, 0, otherLagMs));
    }

    assertThat(takeClaims()).hasSize(isClaimExpected ? 1 : 0);
  }

  @Test
  void aLeaderThatStatesAHighLagDrawsATimeoutVote() {
    fixture.deliver(fixture.engine.getLeader(), fixture.createKeepalive(View.FIRST, 4));
    assertThat(fixture.host.timeoutCauses).isEmpty();

    fixture.deliver(fixture.engine.getLeader(), fixture.createKeepalive(View.FIRST, 10));
    assertThat(fixture.host.timeoutCauses).containsExactly(TimeoutCause.SLOW_HOST);
  }

  private static ValidatorFixture startValidator(int version, int candidate) {
    SigningCluster cluster = SigningCluster.createAtVersion(13, version);
    ValidatorSet validators = Tier.LANE.getValidators(cluster.getEpoch());
    int self = validators.getCandidates(1).get(candidate);
    ValidatorFixture fixture =
        new ValidatorFixture(cluster, Tier.LANE, validators.getCandidates(0).indexOf(self));
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    return fixture;
  }

  private QuorumCertificate createCommit(View view) {
    Propose first = fixture.createProposal(view, fixture.genesis);
    fixture.host.hold(first.proposal());
    return fixture.certify(fixture.createProposal(view, fixture.certify(first)));
  }

  private void loseLeader() {
    fixture.deliver(fixture.engine.getLeader(), fixture.createKeepalive(View.FIRST, 0));
    fixture.runFor(TIMEOUT_MS / 3);
    assertThat(fixture.host.timeoutCauses).containsExactly(TimeoutCause.SILENCE);
  }

  private void receiveTimeoutVotes(int voteCount, long round) {
    for (int member : fixture.others.subList(0, voteCount)) {
      fixture.deliver(member, fixture.createTimeoutVote(member, round));
    }
  }

  private void receiveCertificate(long round, int voteCount, @Nullable QuorumCertificate commit) {
    TimeoutStatement statement = new TimeoutStatement(fixture.validators.getEngine(), round);
    TimeoutCertificate certificate =
        new TimeoutCertificate(
            statement,
            fixture.cluster.signAll(
                fixture.validators, statement, fixture.others.subList(0, voteCount)),
            commit);
    fixture.deliver(
        fixture.others.getFirst(), new Report(new Progress(fixture.genesis, null, certificate)));
  }

  private List<View> takeClaims() {
    return fixture.host.takeSent(NewView.class).stream().map(NewView::getView).toList();
  }
}
