package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bug 170: a gateway's bundle from before a recovery plan stayed valid. */
class RevokedBundleTest extends ClientTestBase {
  private static final long TERM = 7;

  @ParameterizedTest
  @CsvSource({
    "256, 0, false",
    "511, 6, false",
    "256, 7, true",
    "256, 8, true",
    "256, -1, true",
    "255, 0, true",
    "512, 0, true"
  })
  void aPlanRevokesOnlyTheEarlierBundlesOfGateways(int stream, long writerId, boolean isValid) {
    RetryToken token = new RetryToken(new InstructionId(0, stream, 0), writerId);
    VerifiedBundle bundle =
        VerifiedBundle.verify(cluster.createBundle(token, "a"), cluster.getLog().getLatest().epoch);

    cluster.startTerm(TERM);

    Epoch resumed = cluster.getLog().getLatest().epoch;
    assertThat(bundle.isAuthorized(resumed)).isEqualTo(isValid);
    assertThat(bundle.getSummary().findFault(resumed) == null).isEqualTo(isValid);
  }

  @Test
  void aRevokedBundleFailsAndTheClientLearnsTheTerm() throws Exception {
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    cluster.startTerm(TERM);

    assertThatThrownBy(() -> saveInTerm(client, 0)).hasMessageContaining("revoked");

    assertThat(context.getVerifier().getLatestTerm()).isEqualTo(TERM);
    assertThat(saveInTerm(client, TERM).getIndex()).isZero();
    assertThat(getOwnReplica().arrivals).hasSize(2);
  }

  @Test
  void aLiarCannotRevokeABundle() throws Exception {
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    getOwnReplica().behavior = FakeReplica.Behavior.FALSE_INVALID;

    assertThat(saveInTerm(client, 0).getIndex()).isZero();
  }

  private static Receipt saveInTerm(TierlogClient client, long term) throws Exception {
    RetryToken token = new RetryToken(new InstructionId(0, 256, 0), term);
    return client.submitBundle(token, List.of(Bytes.encodeUtf8("a"))).getFirst().get();
  }
}
