package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class EvidenceFinderTest {
  /** Bug 62: the newest certificate of each branch was taken, although their ranks differed. */
  @Test
  void aForkIsProvenByCertificatesOfOneRankIfThereAreAny() {
    SigningCluster cluster = new SigningCluster(4, 1);
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    LaneChain chain = fixture.lanes.getFirst().getChain();
    QuorumCertificate held = fixture.addBatch(0).certificate();
    QuorumCertificate other =
        cluster.certifyCommit(
            cluster.createBatch(
                0, chain.getRoot(), cluster.createPayload(held.statement().engine())));
    LaneCertificates certificates = new LaneCertificates();
    certificates.addVerified(held);
    certificates.addVerified(other);
    certificates.addVerified(
        cluster.certify(
            new VoteStatement(
                other.statement().engine(),
                other.getView(),
                other.getCommitted(),
                other.getCommitted())));
    EvidenceFinder finder = new EvidenceFinder(chain, certificates, certificates::isVerified);

    finder.search(held);

    assertThat(finder.getEvidence().verify(cluster.getEpoch())).isTrue();
    assertThat(finder.getEvidence().findDoubleSigners(cluster.getEpoch())).isNotEmpty();
  }
}
