package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.crypto.KeyFile;

/** Bug 33: a plain submit is run again after a run that gave no result. */
class RepeatedSubmitTest extends ClientCommandsTestBase {
  private static final String EXPIRY = " --expires-at 2999-01-01T00:00:00Z";

  @Test
  void anEqualPaymentIsRefusedUntilTheRunThatTimedOutHasAResult() {
    cluster.setRefusingBundles(true);
    Execution first = submit(TRANSFER + EXPIRY + " --timeout-s 8 --json");
    String retry = " --retry " + first.parseJson().get("retry_token").stringValue() + EXPIRY;
    cluster.setRefusingBundles(false);

    assertExit(submit(TRANSFER + EXPIRY), 1, retry);
    assertExit(submit(TRANSFER + " --expires-at 2998-01-01T00:00Z"), 1, retry);
    assertExit(submit("--from 0:0 --to 1:0 --amount 6"), 0, "saved at index 0");
    assertExit(submit(TRANSFER + " --token-file @another"), 0, "saved at index 1");
    assertExit(submit(TRANSFER + retry), 0, "saved at index 2");
    assertExit(submit(TRANSFER), 0, "saved at index 3");
    assertExit(submit(TRANSFER), 0, "saved at index 4");
  }

  /** Bug 1131. */
  @Test
  void anEqualPaymentIsRefusedWhileTheFirstRunIsRunning() throws Exception {
    cluster.setRefusingBundles(true);
    Future<Execution> first = startSubmit("client.key", TRANSFER);
    Future<Execution> rerun = startSubmit("client.key", TRANSFER);
    Future<Execution> named = startSubmit("client.key", TRANSFER + " --token-file @another");
    cluster.setRefusingBundles(false);

    assertExit(first.get(), 0, "saved");
    assertExit(named.get(), 0, "saved");
    assertExit(rerun.get(), 1, "is still running");
    assertThat(read("--json").parseJson().get("entries")).hasSize(2);
  }

  /** Bug 1132. */
  @Test
  void anUnfinishedRunDoesNotStopAnotherMember() throws Exception {
    Writer closed = Writer.nullWriter();
    closed.close();
    execute(formatSubmit("client.key", "@a"), closed, new StringWriter());
    KeyFile.write(
        directory.resolve("other.key"), KeyFile.Kind.CLIENT, FakeCluster.getClientSecret(1));

    assertExit(
        execute(formatSubmit("other.key", "@a").replace("--member 0", "--member 1")),
        0,
        "saved at index 1");
    assertExit(submit("@a"), 1, "nothing was submitted");
  }

  @Test
  void aSavedPaymentWhoseResultWasNotDeliveredIsNotPaidAgain() throws Exception {
    Writer closed = Writer.nullWriter();
    closed.close();
    execute(formatSubmit("client.key", TRANSFER), closed, new StringWriter());

    assertExit(submit(TRANSFER), 1, "nothing was submitted");
    assertThat(read("--json").parseJson().get("entries")).hasSize(1);
  }

  /** Bug 107: after a plain conflict, the caller submits again. */
  @Test
  void aRerunWithAnotherExpiryReportsThePaymentOfItsOwnToken() {
    submit(TRANSFER + EXPIRY + " --token-file @token");

    Execution rerun = submit(TRANSFER + " --token-file @token --json");

    assertThat(rerun.exitCode()).isOne();
    assertThat(rerun.parseJson().at("/instructions/0/status").stringValue())
        .isEqualTo("token_reused");
    assertThat(rerun.parseJson().at("/instructions/0/index").longValue()).isZero();
  }

  /** Bug 115. */
  @Test
  void theRecordOutlastsTheKeyDirectoryAndAConflictingRetry() throws Exception {
    Writer closed = Writer.nullWriter();
    closed.close();
    String advice =
        execute(formatSubmit("client.key", TRANSFER + EXPIRY), closed, new StringWriter()).err();
    String retry = advice.replaceFirst("(?s).*( --retry \\S+).*", "$1");

    FileTrees.deleteTree(directory.resolve("client.key.lock.unfinished"));
    assertExit(submit(TRANSFER), 1, "nothing was submitted");
    Execution changed = submit(TRANSFER + retry + " --expires-at 2998-01-01T00:00Z");
    assertExit(changed, 1, "token_reused");
    assertThat(changed.err()).doesNotContain("2998-01");
    assertExit(submit(TRANSFER), 1, retry + EXPIRY + ", in place of any other");
    assertThat(advice).contains(EXPIRY, retry + "\n");
  }

  /** Bug 153. */
  @Test
  void aRetryWithOtherReceiptsFinishesTheRunEverywhere() throws Exception {
    String retry = submitWithoutResult();
    String command = formatSubmit("client.key", TRANSFER);

    assertExit(execute(command.replace("@receipts", "@other") + retry), 0, "saved at index 0");

    assertExit(submit(TRANSFER), 0, "saved at index 1");
  }

  /** Bug 154. A file in place of the directory fails the deletion, even for root. */
  @Test
  void aCopyThatCannotBeDeletedNeitherFailsTheRetryNorEndsTheProtection() throws Exception {
    String retry = submitWithoutResult();
    FileTrees.deleteTree(directory.resolve("receipts"));
    Files.createFile(directory.resolve("receipts"));
    String command = formatSubmit("client.key", TRANSFER).replace("@receipts", "@other");

    assertExit(execute(command + retry), 0, "saved at index 0");

    assertExit(execute(command), 1, "nothing was submitted");
  }

  /** Returns the option that repeats the run. */
  private String submitWithoutResult() throws Exception {
    Writer closed = Writer.nullWriter();
    closed.close();
    return execute(formatSubmit("client.key", TRANSFER), closed, new StringWriter())
        .err()
        .replaceFirst("(?s).*( --retry \\S+).*", "$1");
  }
}
