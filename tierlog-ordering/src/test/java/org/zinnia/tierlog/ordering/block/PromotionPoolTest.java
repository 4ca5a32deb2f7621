package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Bug 1281: a promotion from the future displaced the timely one by which a leader is judged. */
class PromotionPoolTest {
  private static final int LEARNER = 4;

  private final SigningCluster cluster = new SigningCluster(LEARNER + 1, 1);
  private final Epoch epoch = createEpochWithLearner();
  private final PromotionPool pool =
      new PromotionPool(new MisbehaviorRecord(new StepClock(0, 0), null), epoch);

  @Test
  void aPrematurePromotionNeitherShadowsNorDisplacesATimelyOne() {
    Promotion timely = signPromotion(1000);

    pool.onRequest(LEARNER, signPromotion(2500), createCheckpoint(1000));
    pool.onRequest(0, timely, createCheckpoint(1000));
    assertThat(pool.findPromotion(1100)).isEqualTo(timely);

    pool.onRequest(LEARNER, signPromotion(2600), createCheckpoint(1000));
    assertThat(pool.findPromotion(1100)).isEqualTo(timely);
  }

  @Test
  void aVoterThatIsBehindTheLearnerReportsItsPromotionLater() {
    pool.onRequest(LEARNER, signPromotion(1100), createCheckpoint(1000));

    assertThat(pool.listReports(createCheckpoint(1000))).isEmpty();
    assertThat(pool.listReports(createCheckpoint(1100))).hasSize(1);
  }

  private Promotion signPromotion(long logTimeMs) {
    return Promotion.sign(
        epoch, LEARNER, logTimeMs, new Nonce(1, 2), cluster.getEd25519Signer(LEARNER));
  }

  private static Checkpoint createCheckpoint(long timestampMs) {
    return new Checkpoint(1, 2, timestampMs, 0, Hash.ZERO, 0, Hash.ZERO, null);
  }

  private Epoch createEpochWithLearner() {
    Genesis all = cluster.getEpoch().getGenesis();
    Epoch first =
        Epoch.createFirst(
            new Genesis("test", Hash.ZERO, 1, all.parameters(), all.members().subList(0, LEARNER)),
            cluster.getEpoch().getCrypto());
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            1000,
            List.of(new MemberChange(LEARNER, all.members().getLast())),
            List.of(),
            1,
            all.parameters());
    NextEpoch next =
        new NextEpoch(
            Hash.ZERO, List.of(), new GovernanceRecord(proposal, AggregateSignature.NONE));
    return first.createNext(new Checkpoint(0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, next));
  }
}
