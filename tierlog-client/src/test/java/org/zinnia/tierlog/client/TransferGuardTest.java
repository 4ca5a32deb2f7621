package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Bug 1130: the ledger reads every instruction, so a program's own data could move money. */
class TransferGuardTest extends ClientTestBase {
  private static final Bytes TRANSFER =
      new Transfer(new AccountId(0, 0), new AccountId(1, 0), 5, Bytes.EMPTY).toBytes();
  private static final Bytes VOID = new LedgerInstruction.VoidReservation(1).toBytes();

  @Test
  void dataThatDecodesAsAnInstructionOfTheLedgerIsRefusedAndTakesNoIdentifier() throws Exception {
    TierlogClient client = connectFifoClient();

    for (Bytes data : List.of(Bytes.wrap(TRANSFER.toArray()), Bytes.wrap(VOID.toArray()))) {
      assertThatThrownBy(() -> client.submit(data)).hasMessageContaining("would move money");
      assertThatThrownBy(() -> client.prepare(data)).hasMessageContaining("would move money");
      assertThatThrownBy(() -> client.submitBundle(FakeCluster.createToken("0:9:0"), List.of(data)))
          .hasMessageContaining("would move money");
    }

    assertThat(client.submit(TRANSFER).receipt().get().getId().sequence()).isZero();
    assertThat(client.prepare(VOID).send().get().getIndex()).isOne();
  }

  /** Bug 1261: a later record can bring the ledger back before the instruction is ordered. */
  @Test
  void theApplicationThatAnInstructionNamesDecides() {
    Bytes data = Bytes.wrap(TRANSFER.toArray());
    TierlogClient ledgerClient = connectFifoClient();
    cluster.changeApplication(new ApplicationSpec(Map.of(), FakeCluster.createHash("jar"), false));
    TierlogClient jarClient = newClient().setStreams(1, 1).connect().join();

    assertThatThrownBy(() -> ledgerClient.submit(data)).hasMessageContaining("would move money");
    assertThatThrownBy(() -> ledgerClient.prepare(data)).hasMessageContaining("would move money");
    assertThatThrownBy(
            () -> jarClient.submitBundle(FakeCluster.createToken("0:9:0"), List.of(data)))
        .hasMessageContaining("would move money");
    assertThat(jarClient.submit(data).receipt().join().getIndex()).isZero();
  }
}
