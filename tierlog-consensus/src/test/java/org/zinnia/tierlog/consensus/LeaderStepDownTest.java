package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

class LeaderStepDownTest {
  private static final View HIGHER = new View(1, 0);
  private static final View WORKING = new View(1, 1);

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final ValidatorSet validators = cluster.getEpoch().getValidators();
  private final EngineId engine = validators.getEngine();

  @Test
  void aStrandedValidatorReportsItsViewOnceItsCandidateHasHadATimeout() {
    ValidatorFixture fixture = createFixture(new View(1, 2));
    LeaderStepDown stepDown =
        new LeaderStepDown(fixture.config, fixture.createPeers(), fixture.clock, HIGHER);

    stepDown.onLowerLeader(validators.getLeader(WORKING), WORKING);
    assertThat(fixture.host.takeSent(ViewConflict.class)).isEmpty();
    fixture.clock.setTime(TIMEOUT_MS, 0);
    stepDown.onLowerLeader(validators.getLeader(WORKING), WORKING);
    assertThat(fixture.host.takeSent(ViewConflict.class)).hasSize(1);
  }

  @Test
  void aStrandedValidatorReportsItsViewToTheCandidateOfALowerOne() {
    ValidatorFixture fixture = createFixture(new View(1, 2));
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    fixture.deliver(validators.getLeader(HIGHER), fixture.createNewView(HIGHER, fixture.genesis));
    fixture.runFor(TIMEOUT_MS);

    fixture.deliver(validators.getLeader(WORKING), fixture.createNewView(WORKING, fixture.genesis));

    assertThat(fixture.host.takeSent(ViewConflict.class)).hasSize(1);
  }

  @Test
  void aResumedCandidateWaitsATimeoutBeforeItClaimsOrSendsTimeoutVote() {
    ValidatorFixture fixture = createFixture(new View(1, 0));
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    fixture.clock.setTime(10L * TIMEOUT_MS, 0);
    fixture.pollUntilIdle();
    assertThat(fixture.host.takeSent(EngineMessage.TimeoutVote.class)).isEmpty();

    fixture.deliver(
        fixture.others.getFirst(),
        new EngineMessage.RoundStart(
            new Progress(fixture.genesis, null, fixture.certifyTimeoutVotes(0))));
    assertThat(fixture.engine.getView()).isEqualTo(View.FIRST);

    fixture.runFor(TIMEOUT_MS);
    assertThat(fixture.engine.getView()).isEqualTo(new View(1, 0));
  }

  @Test
  void aLeaderResignsOnlyForAHigherViewOfItsOwnRound() {
    ValidatorFixture fixture = createFixture(WORKING);
    LeaderStepDown stepDown =
        new LeaderStepDown(fixture.config, fixture.createPeers(), fixture.clock, WORKING);

    stepDown.onConflict(new ViewConflict(engine, HIGHER));
    fixture.clock.setTime(TIMEOUT_MS, 0);
    for (View view : List.of(WORKING, new View(1, 2), new View(2, 0))) {
      stepDown.onConflict(new ViewConflict(engine, view));
    }
    stepDown.poll(1, true);
    assertThat(fixture.host.takeSent(Resignation.class)).isEmpty();
    stepDown.onConflict(new ViewConflict(engine, HIGHER));
    stepDown.poll(1, true);
    assertThat(fixture.host.takeSent(Resignation.class)).isNotEmpty();
  }

  @Test
  void aResignationCountsOnlyFromTheLeaderOfThisViewOrAHigherOne() {
    View lower = new View(1, 2);
    ValidatorFixture fixture = createFixture(new View(1, 3));
    LeaderStepDown stepDown =
        new LeaderStepDown(fixture.config, fixture.createPeers(), fixture.clock, WORKING);

    stepDown.onResignation(validators.getLeader(lower), new Resignation(engine, lower), 1);
    stepDown.onResignation(validators.getLeader(lower), new Resignation(engine, WORKING), 1);
    assertThat(stepDown.hasLeaderResigned(1)).isFalse();
    stepDown.onResignation(validators.getLeader(HIGHER), new Resignation(engine, HIGHER), 1);
    assertThat(stepDown.hasLeaderResigned(1)).isTrue();
    assertThat(stepDown.hasLeaderResigned(2)).isFalse();
  }

  /** Returns the validator that leads {@code view}. */
  private ValidatorFixture createFixture(View view) {
    return new ValidatorFixture(
        cluster, Tier.TOP_LAYER, validators.getCandidates(0).indexOf(validators.getLeader(view)));
  }
}
