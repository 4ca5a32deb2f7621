package org.zinnia.tierlog.dissemination;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.LossConsent;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Bug 1142: the plan of term 7 resumes from the uncommitted boundary of the plan of term 5. */
class PlanFenceTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);

  @ParameterizedTest(name = "nonceEpoch={0}")
  @CsvSource({"1, false", "2, true"})
  void onlyANonceOfThePlansOwnTermFencesItsProcess(int nonceEpoch, boolean isFenced) {
    LaneFixture process = createProcess();
    ValidatorSet first = cluster.getEpoch().getValidators();
    process.diskTrust.onRecoveryPlan(
        new RecoveryPlan(
            first.getGenesisCertificate(),
            7,
            List.of(1, 2),
            List.of(new RecoveryPlan.LostReplica(0, process.diskTrust.getProcessNonce())),
            new LossConsent(List.of(3), 0)));
    process.diskTrust.onStageChange(first.getEngine(), RecoveryStage.CERTIFICATE_ASSUMED);
    ValidatorSet later = process.epochs.getEpoch(nonceEpoch).getValidators();
    Nonce nonce = createProcess().diskTrust.drawNonce(later.getEngine());
    QuorumCertificate genesis = later.getGenesisCertificate();

    process.diskTrust.inspectBlock(
        new Proposal(
            later.getFirstView(),
            genesis.getProposal(),
            genesis,
            List.of(nonce),
            cluster.createPayload(later.getEngine())));

    assertThat(process.diskTrust.isFenced()).isEqualTo(isFenced);
  }

  private LaneFixture createProcess() {
    LaneFixture process = new LaneFixture(cluster, RecoveryMarker.BOTH);
    for (long term : List.of(5L, 7L)) {
      Epoch epoch = process.epochs.getLatestEpoch();
      NextEpoch next =
          new NextEpoch(new Term(term, epoch.getTerm().getFirstView()).createSeed(Hash.ZERO));
      Checkpoint boundary =
          new Checkpoint(epoch.getNumber(), term, 0, 0, Hash.ZERO, 0, Hash.ZERO, next);
      process.epochs.addVerifiedBoundaries(
          List.of(
              new OrderCertificate(
                  boundary, Hash.ZERO, epoch.getValidators().getGenesisCertificate())));
    }
    return process;
  }
}
