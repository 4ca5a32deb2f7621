package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.EpochChainFile;

/** Bugs 24 and 70: what commands do to the files in a directory of receipts. */
class ReceiptFilesTest extends ClientCommandsTestBase {
  private static final String VERIFY = "verify --genesis @genesis.json ";

  @Test
  void aFailedWriteDoesNotHideASavedPayment() throws Exception {
    cluster.setRefusingBundles(true);
    Future<Execution> run = startSubmit("client.key", TRANSFER);
    Files.move(directory.resolve("receipts"), directory.resolve("moved"));
    cluster.setRefusingBundles(false);

    assertExit(run.get(), 1, "saved at index 0");
  }

  @Test
  void theReceiptOfAnotherPaymentIsKept() throws Exception {
    submit("--stream 7 @a");
    Path file = directory.resolve("receipts/0-7-0.json");
    String original = Files.readString(file);
    stopCluster();
    Files.delete(directory.resolve("genesis.json"));
    Files.delete(directory.resolve("client.key"));
    startCluster();

    assertExit(submit("--stream 7 @b"), 0, "0-7-0.2.json");
    assertExit(execute(VERIFY + "--export @receipts @receipts/0-7-0.2.json"), 0, "valid");
    assertExit(read("--id 0:7:0 --receipt @receipts/0-7-0.json"), 2, "is not a receipt of");

    assertThat(file).hasContent(original);
  }

  @Test
  void aReceiptIsNeverReplacedByOneThatProvesLess() throws Exception {
    cluster.endEpoch();
    String payment = TRANSFER + " --stream 7 --token-file @token";
    submit(payment + " --self-contained");
    submit(payment + " --wait-outcome");
    assertExit(submit(payment), 0, "0-7-0.json");
    assertExit(read("--id 0:7:0 --receipt @receipts/0-7-0.json"), 0, "0,0,7,0");
    read("--id 0:7:0 --receipt @plain");
    assertExit(execute(VERIFY + "--export @receipts @plain"), 0, "NOT PROVEN");

    Files.move(directory.resolve("receipts/0-7-0.json"), directory.resolve("alone"));
    assertExit(execute(VERIFY + "@alone"), 0, "outcome settled");
  }

  @Test
  void aNewReceiptVerifiesBesideADamagedChain() throws Exception {
    cluster.endEpoch();
    submit("@a");
    Files.writeString(getChainFile(), "00\n");

    submit("--stream 7 @b");

    assertExit(execute(VERIFY + "@receipts/0-7-0.json"), 0, "valid");
  }

  @Test
  void verifyAcceptsAllFilesOfADirectoryButNotAChainAlone() {
    cluster.endEpoch();
    submit("--stream 7 @a");

    assertExit(execute(VERIFY + "@receipts/0-7-0.json " + getChainFile()), 0, "valid");
    assertThat(execute(VERIFY + getChainFile()).exitCode()).isEqualTo(2);
  }

  private Path getChainFile() {
    return EpochChainFile.resolvePath(
        directory.resolve("receipts"), cluster.getGenesis().computeClusterId());
  }

  /** Bug 119. */
  @Test
  void aReceiptCanBeWrittenToAPipe() throws Exception {
    submit("--stream 7 @a");
    String pipe = directory.resolve("pipe").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    Process reader = new ProcessBuilder("cat", pipe).start();
    try {
      assertExit(read("--id 0:7:0 --receipt @pipe"), 0, "0,0,7,0");
      assertThat(reader.inputReader().readAllAsString()).contains("tierlog-receipt/1");
    } finally {
      reader.destroy();
    }
  }
}
