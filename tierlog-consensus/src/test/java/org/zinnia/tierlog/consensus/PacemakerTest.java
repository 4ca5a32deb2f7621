package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class PacemakerTest {
  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final Peers peers = fixture.createPeers();
  private final Pacemaker pacemaker =
      new Pacemaker(
          new LeaderLimits(fixture.config, fixture.clock),
          fixture.createSafetyRules(),
          peers,
          () -> {});

  @Test
  void commitsOfAnEarlierRoundDoNotRestartTheTimer() {
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    QuorumCertificate first = fixture.certify(fixture.createProposal(View.FIRST, fixture.genesis));
    QuorumCertificate commit = fixture.certify(fixture.createProposal(View.FIRST, first));
    View view = fixture.findPeerView();
    fixture.deliver(
        fixture.validators.getLeader(view), fixture.createNewView(view, fixture.genesis));
    runWithKeepalives(view, TIMEOUT_MS - 1);
    fixture.engine.onVerifiedCertificate(commit);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isEmpty();
    runWithKeepalives(view, 1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, LATE_COMMIT", "true, OVERDUE_WORK"})
  void theCauseOfARepeatedTimeoutVoteIsReportedOnce(boolean isCensoring, TimeoutCause expected) {
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    View view = fixture.findPeerView();
    fixture.deliver(
        fixture.validators.getLeader(view), fixture.createNewView(view, fixture.genesis));
    fixture.host.isLeaderCensoring = isCensoring;

    runWithKeepalives(view, 3 * TIMEOUT_MS);

    assertThat(fixture.host.timeoutCauses).containsExactly(expected);
  }

  @Test
  void theFirstCertificateOfARoundRestartsTheTimer() {
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    View view = fixture.findPeerView();
    fixture.deliver(
        fixture.validators.getLeader(view), fixture.createNewView(view, fixture.genesis));
    runWithKeepalives(view, TIMEOUT_MS - 1);
    fixture.engine.onVerifiedCertificate(
        fixture.certify(fixture.createProposal(view, fixture.genesis)));
    runWithKeepalives(view, TIMEOUT_MS - 1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isEmpty();
    runWithKeepalives(view, 1);
    assertThat(fixture.host.takeSent(TimeoutVote.class)).isNotEmpty();
  }

  @Test
  void onlyAQuorumOfTimeoutVotesAboutTheCurrentRoundIsACertificate() {
    pacemaker.onTimeoutVote(0, fixture.createTimeoutVote(0, 0));
    pacemaker.onTimeoutVote(1, fixture.createTimeoutVote(1, 0));
    pacemaker.onTimeoutVote(2, fixture.createTimeoutVote(2, 1));
    assertThat(pacemaker.assembleCertificate(null)).isNull();

    pacemaker.onTimeoutVote(3, fixture.createTimeoutVote(3, 0));
    TimeoutCertificate certificate = pacemaker.assembleCertificate(null);
    assertThat(certificate.getNextRound()).isOne();
    assertThat(fixture.validators.verifyCertificate(certificate)).isTrue();
  }

  private void runWithKeepalives(View view, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.deliver(fixture.validators.getLeader(view), fixture.createKeepalive(view, 0));
      fixture.runFor(1);
    }
  }
}
