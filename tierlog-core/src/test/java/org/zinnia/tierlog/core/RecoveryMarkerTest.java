package org.zinnia.tierlog.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class RecoveryMarkerTest {
  private static final EngineId LANE = new EngineId(0, 0);

  private final SigningCluster cluster = new SigningCluster(4, 1);

  /**
   * A committee that lags behind a boundary can commit the nonce in its old epoch, although the
   * lost disk held votes of the new one. Only a commit in tier 2 rules that out.
   */
  @Test
  void aNewLaneDistrustsADiskThatIsStillMarkedForTierTwo() {
    LaneFixture fixture = new LaneFixture(cluster, new RecoveryMarker(true, false));
    fixture.startLanes();

    assertThat(fixture.context.diskTrust().isTrusted(LANE)).isFalse();
  }

  @Test
  void aNewLaneTrustsAnUnmarkedDisk() {
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    fixture.startLanes();

    assertThat(fixture.context.diskTrust().isTrusted(LANE)).isTrue();
  }
}
