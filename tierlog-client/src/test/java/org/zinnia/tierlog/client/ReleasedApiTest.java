package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 322: programs of SDK 0.2.0 link against these signatures. */
class ReleasedApiTest {
  @Test
  void keepsThePublicSignaturesOfThePreviousRelease() throws Exception {
    assertThat(
            StatementReader.class
                .getMethod("resolveIndex", TierlogClient.class, String.class, String.class)
                .getReturnType())
        .isEqualTo(long.class);
    assertThat(BoundaryFetcher.class.getMethod("fetchOnce", EpochChain.class).getReturnType())
        .isEqualTo(void.class);
  }
}
