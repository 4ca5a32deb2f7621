package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/** A plan of term 7 has resumed the log from height 1, and discarded the fake cluster's blocks. */
class DiscardedCertificateTest {
  private static final Term TERM = new Term(7, View.FIRST);

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Epoch firstEpoch = cluster.getLog().getFirst().epoch;
  private final ReceiptVerifier verifier =
      new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);
  private final OrderCertificate planBoundary =
      signInTerm(firstEpoch, 2, new NextEpoch(TERM.createSeed(Hash.ZERO)));
  private final OrderCertificate resumed =
      signInTerm(firstEpoch.createNext(planBoundary.checkpoint()), 3, null);

  DiscardedCertificateTest() throws Exception {
    cluster.commitBundle("1:0:0", "a");
  }

  /** Bug 210. */
  @Test
  void aClientWithThePlansBoundaryRefusesTheDiscardedCertificatesOfItsEpoch() {
    OrderCertificate discarded = cluster.getLog().getLatest().order;
    verifier.verifyOrder(discarded);

    verifier.getEpochs().addBoundary(planBoundary);

    assertThat(verifier.verifyOrder(cluster.getLog().getFirst().order).height()).isOne();
    assertThat(verifier.verifyOrder(resumed).height()).isEqualTo(3);
    assertLatestIsRefused();
  }

  /** Bug 210. */
  @Test
  void aClientWithADiscardedBoundaryRefusesThatLogOnceItHasSeenTheLaterTerm() {
    cluster.getLog().endEpoch();
    cluster.getLog().getBoundaries().forEach(verifier.getEpochs()::addBoundary);

    verifier.verifyOrder(resumed);

    assertThat(verifier.getLatestTerm()).as("bug 224").isEqualTo(TERM.number());
    assertLatestIsRefused();
  }

  /** Bug 221. */
  @Test
  void aPlansBoundaryReplacesADiscardedOne() {
    cluster.getLog().endEpoch();
    cluster.getLog().getBoundaries().forEach(verifier.getEpochs()::addBoundary);

    verifier.getEpochs().addBoundary(planBoundary);

    assertThat(verifier.getEpochs().getLatestTerm()).isEqualTo(TERM.number());
  }

  /** Bug 211. */
  @Test
  void aReceiptIsVerifiedByItsOwnBoundaries() {
    cluster.getLog().endEpoch();
    ReceiptFile valid =
        ReceiptVerifierTest.createFile(
            cluster.getGenesis(),
            cluster.getLog().getLatest().proveInstruction(new StreamId(1, 0), 0).orElseThrow(),
            cluster.getLog().getLatest().createSaved(),
            cluster.getLog().getBoundaries());
    ReceiptVerifier resumedVerifier = new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);
    resumedVerifier.getEpochs().addBoundary(planBoundary);

    assertThat(verifier.verifyReceipt(valid).getIndex()).isZero();
    assertThatThrownBy(() -> verifier.verifyReceipt(valid.withBoundaries(List.of(planBoundary))))
        .isInstanceOf(InvalidProofException.class);
    assertThat(resumedVerifier.verifyReceipt(valid).getIndex()).isZero();
  }

  private void assertLatestIsRefused() {
    FakeLog.Snapshot latest = cluster.getLog().getLatest();
    assertThatThrownBy(() -> verifier.verifyOrder(latest.order)).hasMessageContaining("discarded");
    assertThatThrownBy(() -> verifier.verifySaved(latest.createSaved()))
        .hasMessageContaining("discarded");
  }

  private static OrderCertificate signInTerm(Epoch epoch, long height, NextEpoch nextEpoch) {
    return FakeLog.signOrder(
        epoch,
        TERM.getFirstView(),
        new Checkpoint(epoch.getNumber(), height, 0, 0, Hash.ZERO, 0, Hash.ZERO, nextEpoch),
        Hash.ZERO,
        epoch.getValidators().getQuorum());
  }
}
