package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/**
 * Bug 1140: a plan of release 0.2.0 has left two logs, and the client's replica shows the old one.
 */
class TermlessPlanTest extends ClientTestBase {
  private Receipt dropped;
  private Receipt unpaid;

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void aClientTakesNoOutcomeAndNoEntryFromTheDiscardedLog(boolean isUpgraded) throws Exception {
    FakeLog discarded = saveInBothLogs();
    if (isUpgraded) {
      cluster.activateNextVersion();
    }
    TierlogClient client = connectFifoClient();
    getOwnReplica().log = discarded;

    assertThat(client.getOutcome(0).join()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
    assertThat(getTexts(connectFifoClient().readRange(0, 1).join().entries()))
        .containsExactly("unpaid");
  }

  @Test
  void aDiscardedReceiptDoesNotGetTheOutcomeOfAnotherInstruction() throws Exception {
    saveInBothLogs();

    assertThatThrownBy(() -> connectFifoClient().proveOutcome(dropped).join())
        .hasMessageContaining("different logs");
  }

  @Test
  void aFileWithOnlyTheOutcomeProofOfTheDiscardedLogProvesNoOutcome() throws Exception {
    saveInBothLogs();
    ReceiptFile file = unpaid.toFile();
    ExecutionProof settled = dropped.toFile().execution();
    ReceiptFile forged =
        new ReceiptFile(
            file.clusterId(),
            file.id(),
            file.index(),
            file.instructionSha256(),
            file.instructionProof(),
            file.savedCheckpoint(),
            file.epochBoundaries(),
            new ExecutionProof(
                Outcome.SETTLED, settled.outcomeProof(), file.execution().blockProof()));

    Receipt verified =
        new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO).verifyReceipt(forged);

    assertThat(verified.getEntry()).isEqualTo(unpaid.getEntry());
    assertThat(verified.getOutcome()).isEmpty();
    assertThat(verified.getOutcomeCode()).isEmpty();
    assertThat(verified.getUnprovenOutcomeCause().orElseThrow())
        .contains("may be of another log", "get a new receipt");
    assertThat(connectFifoClient().proveOutcome(verified).join().getOutcome())
        .contains(Outcome.INSUFFICIENT_FUNDS);
  }

  @Test
  void anOldReceiptGetsAnOutcomeThatVerifiesAfterTheLogHasGrown() throws Exception {
    saveInBothLogs();
    cluster.commitBundle("1:0:0", "later");
    cluster.activateNextVersion();

    ReceiptFile file = connectFifoClient().proveOutcome(unpaid).join().toFile();

    assertThat(
            new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO)
                .verifyReceipt(file)
                .getOutcome())
        .contains(Outcome.INSUFFICIENT_FUNDS);
  }

  private FakeLog saveInBothLogs() throws Exception {
    restartWithVersion(2);
    FakeLog backup = cluster.copyLog();
    FakeLog discarded = cluster.getLog();
    TierlogClient client = connectFifoClient();
    dropped = client.proveOutcome(saveText(client, "dropped")).join();
    discarded.commitEmptyBlocks(20);
    cluster.stopLog();
    cluster.restoreLog(backup, 0);
    cluster.advanceTime(60_000);
    cluster.setOutcome(Outcome.INSUFFICIENT_FUNDS);
    client = connectFifoClient();
    unpaid = client.proveOutcome(saveText(client, "unpaid")).join();
    return discarded;
  }
}
