package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.LaneCertificates.Source;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class LaneCertificatesTest {
  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final QuorumCertificate first = fixture.addBatch(0).certificate();
  private final QuorumCertificate second = fixture.addBatch(0).certificate();
  private final LaneCertificates certificates = new LaneCertificates();

  /** Bug 800: tier 2's leader scanned every member's reminder in each poll. */
  @Test
  void aSearchVisitsACertificateOnceWhateverItsSourceCount() {
    for (int member = 0; member < 1000; member++) {
      certificates.offer(new Source(member, false), true, first);
    }
    AtomicInteger visitCount = new AtomicInteger();

    assertThat(certificates.findHighest(_ -> visitCount.incrementAndGet() < 0)).isNull();

    assertThat(visitCount).hasValue(1);
  }

  @Test
  void aCertificateIsKeptUntilAllItsSourcesAreRejected() {
    certificates.offer(new Source(1, false), true, first);
    certificates.offer(new Source(2, false), true, first);

    certificates.offer(new Source(1, false), true, second);
    certificates.reject(second);
    assertThat(certificates.findHighest(_ -> true)).isEqualTo(first);

    certificates.offer(new Source(2, false), true, second);
    certificates.reject(second);
    assertThat(certificates.findHighest(_ -> true)).isNull();
  }
}
