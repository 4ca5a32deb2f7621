package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** A discarded log and the resumed one each have a receipt for index 0. */
class DiscardedReceiptTest extends ClientTestBase {
  private TierlogClient client;
  private Receipt discarded;
  private Receipt resumed;

  @BeforeEach
  void saveInBothLogs() throws Exception {
    FakeLog backup = cluster.copyLog();
    client = connectFifoClient();
    discarded = client.proveOutcome(saveText(client, "discarded")).join();
    cluster.resumeLog(backup, 7, 0);
    cluster.setOutcome(Outcome.INSUFFICIENT_FUNDS);
    client = connectFifoClient();
    resumed = client.proveOutcome(saveText(client, "resumed")).join();
  }

  /** Bug 260. */
  @Test
  void aDiscardedReceiptDoesNotGetTheOutcomeOfAnotherInstruction() {
    assertThatThrownBy(() -> client.proveOutcome(discarded).join())
        .hasMessageContaining("a recovery plan has discarded");
  }

  /** Bug 260. */
  @Test
  void aFileWithTheOutcomeOfTheOtherLogIsInvalid() {
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);

    for (ReceiptFile forged :
        List.of(replaceOutcome(resumed, discarded), replaceOutcome(discarded, resumed))) {
      assertThatThrownBy(() -> verifier.verifyReceipt(forged))
          .hasMessageContaining("a recovery plan has discarded");
    }
    assertThat(verifier.verifyReceipt(discarded.toFile()).getOutcome()).contains(Outcome.SETTLED);
  }

  @Test
  void aKeptReceiptGetsItsOutcomeFromALaterTerm() {
    cluster.resumeLog(cluster.copyLog(), 8, 0);

    ReceiptFile file = client.proveOutcome(resumed).join().toFile();

    assertThat(
            new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO)
                .verifyReceipt(file)
                .getOutcome())
        .contains(Outcome.INSUFFICIENT_FUNDS);
  }

  /** Bug 262. */
  @Test
  void aReceiptStaysValidBesideTheChainFileOfADiscardedLog(@TempDir Path directory)
      throws Exception {
    Path path = directory.resolve("epochs.chain");
    EpochChainFile chain = new EpochChainFile(path);
    FakeLog backup = cluster.copyLog();
    cluster.endEpoch();
    chain.compactReceipt(saveText(client, "discarded later"));
    cluster.resumeLog(backup, 8, 0);
    Receipt receipt = saveText(connectFifoClient(), "resumed again");

    for (EpochChainFile writer : List.of(chain, new EpochChainFile(path))) {
      ReceiptFile file = new EpochChainFile(path).expandReceipt(writer.compactReceipt(receipt));
      assertThat(file.epochBoundaries()).isEqualTo(cluster.getLog().getBoundaries());
    }
  }

  /** Bug 260: a plan of 0.2.0 starts no term. */
  @Test
  void aFileWithTheOutcomeOfAnotherLogOfTheSameTermIsInvalid() throws Exception {
    FakeLog backup = cluster.copyLog();
    cluster.setOutcome(Outcome.SETTLED);
    Receipt dropped = client.proveOutcome(saveText(client, "dropped")).join();
    cluster.restoreLog(backup, 0);
    cluster.setOutcome(Outcome.INSUFFICIENT_FUNDS);
    client = connectFifoClient();
    ReceiptFile forged =
        replaceOutcome(client.proveOutcome(saveText(client, "unpaid")).join(), dropped);

    assertThatThrownBy(
            () ->
                new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO).verifyReceipt(forged))
        .hasMessageContaining("different logs");
  }

  private ReceiptFile replaceOutcome(Receipt receipt, Receipt outcomeSource) {
    ReceiptFile file = receipt.toFile();
    return new ReceiptFile(
        file.clusterId(),
        file.id(),
        file.index(),
        file.instructionSha256(),
        file.instructionProof(),
        file.savedCheckpoint(),
        resumed.getBoundaries(),
        outcomeSource.toFile().execution());
  }
}
