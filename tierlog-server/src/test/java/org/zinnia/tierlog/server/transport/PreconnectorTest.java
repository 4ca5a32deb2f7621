package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ObserverRegistry;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class PreconnectorTest {
  /** Bug 1232. */
  @Test
  void aVotingSecondarySiteDialsItsMembersSuccessor() {
    Configuration first = new SigningCluster(4, 1).getEpoch().getConfiguration();
    Configuration switched =
        new Configuration(
            first.number(),
            first.version(),
            first.committeeCount(),
            first.parameters(),
            first.memberships(),
            first.application(),
            new ObserverRegistry(Map.of(1001, first.getMember(1)), Set.of(1), Map.of()),
            null,
            0);
    Preconnector preconnector =
        new Preconnector(
            1001,
            (peer, _) -> {
              throw new UnsupportedOperationException("dials " + peer);
            });

    assertThatThrownBy(() -> preconnector.openNextLink(switched)).hasMessage("dials 2");
  }
}
