package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.AccountId;

class ChangedApplicationTest extends ClientTestBase {
  private static final AccountId ACCOUNT = new AccountId(0, 0);
  private static final ApplicationSpec JAR =
      new ApplicationSpec(Map.of(), FakeCluster.createHash("jar"), false);

  /** Bug 662. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsABalanceBeforeTheLedgerHasExecutedAnInstruction(boolean isRetroactive)
      throws Exception {
    cluster.changeApplication(JAR);
    cluster.commitBundle("1:0:0", "a");
    cluster.changeApplication(new ApplicationSpec(Map.of(), null, isRetroactive));

    assertThat(connectFifoClient().getBalance(ACCOUNT).get().logSize()).isOne();
  }

  @Test
  void refusesABalanceFromTheStateOfAJarThatItHasNotHeardOf() {
    TierlogClient client = connectFifoClient();
    cluster.changeApplication(JAR);

    assertThatThrownBy(() -> client.getBalance(ACCOUNT).get())
        .hasMessageContaining("needs the built-in ledger");
  }
}
