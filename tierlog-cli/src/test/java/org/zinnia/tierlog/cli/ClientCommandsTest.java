package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import tools.jackson.databind.JsonNode;

/** Runs submit, read and verify against in-process replicas. */
class ClientCommandsTest extends ClientCommandsTestBase {
  @Test
  void transferGetsAnOutcomeAndAReceiptThatVerifiesOffline() throws IOException {
    Execution submit = submit("--from 0:0 --to 1:0 --amount 5 --wait-outcome --json");
    JsonNode result = submit.parseJson().at("/instructions/0");
    assertThat(submit.exitCode()).isZero();
    assertThat(result.get("outcome").stringValue()).isEqualTo("settled");
    cluster.close();

    Path receipt =
        Files.move(Path.of(result.get("receipt").stringValue()), directory.resolve("receipt"));
    Execution verify = execute("verify --genesis @genesis.json @receipt --json");
    assertThat(verify.exitCode()).isZero();
    assertThat(verify.parseJson().at("/receipts/0/id")).isEqualTo(result.get("id"));
    assertExit(
        execute("verify --genesis @genesis.json @receipt --instruction @a"),
        1,
        "is of other bytes");

    Files.writeString(receipt, Files.readString(receipt).replace("\"index\" : 0", "\"index\" : 1"));
    assertExit(
        execute("verify --genesis @genesis.json @receipt"),
        1,
        "INVALID: the receipt claims index 1");
    assertExit(execute("verify --genesis @genesis.json @a"), 2, "invalid JSON");
  }

  @Test
  void retryReturnsTheOriginalIndexOrTheProofOfAConflict() {
    String token = submit("--stream 7 --json @a @b").parseJson().get("retry_token").stringValue();

    assertExit(submit("--retry " + token + " @a @b"), 0, "0:7:1 saved at index 1");
    assertExit(submit("--retry " + token + " @b"), 1, "0:7:0 token_reused at index 0");
    assertExit(submit("--retry 0:7:0:0000000000000001 @a"), 1, "0:7:0 conflict");
    assertExit(
        execute("verify --genesis @genesis.json @receipts/0-7-0.conflict.json --instruction @a"),
        0,
        "saved at index 0");
    assertExit(submit("--retry 0:7:3:0000000000000001 @a"), 2, "would leave a gap");
  }

  @ParameterizedTest
  @ValueSource(strings = {TRANSFER, "@a"})
  void equalInstructionsFromTwoHostsUnderOneIdentifierAreNotBothReportedAsSaved(String instruction)
      throws Exception {
    // A copy of the key has its own lock file, and the run its own receipts, as on another host.
    Files.copy(directory.resolve("client.key"), directory.resolve("copy.key"));
    cluster.setRefusingBundles(true);
    Future<Execution> first = startSubmit("client.key", "--stream 7 " + instruction);
    Future<Execution> second =
        startCommand(
            formatSubmit("copy.key", "--stream 7 " + instruction).replace("@receipts", "@other"));
    cluster.setRefusingBundles(false);

    assertThat(List.of(first.get(), second.get()))
        .satisfiesExactlyInAnyOrder(
            winner -> assertExit(winner, 0, "0:7:0 saved at index 0"),
            loser -> assertExit(loser, 1, "0:7:0 conflict"));
  }

  @Test
  void concurrentRunsWithEqualFilesNeverShareAStream() throws Exception {
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("client.key.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      // Only the default streams 1022 and 1023 stay free.
      lockFile.lock(512, 510, false);
      cluster.setRefusingBundles(true);
      Future<Execution> first = startSubmit("client.key", "--json @a");
      Future<Execution> second = startSubmit("client.key", "--json --token-file @second @a");
      assertExit(submit("--timeout-s 5 @a"), 1, "has locked each of 512 streams");
      assertExit(submit("--timeout-s 5 --stream 1023 @a"), 1, "has locked stream 1023");
      cluster.setRefusingBundles(false);

      assertThat(List.of(first.get(), second.get()))
          .allMatch(execution -> execution.exitCode() == 0)
          .map(execution -> execution.parseJson().at("/instructions/0/id").stringValue())
          .containsExactlyInAnyOrder("0:1022:0", "0:1023:0");
      assertExit(submit("--stream 1023 @a"), 0, "0:1023:1 saved at index 2");
    }
  }

  @Test
  void retryWithThePrintedTokenRepeatsATransfer() {
    Execution original = submit(TRANSFER + " --stream 7 --attachment @a --json");
    String retryOptions = "--retry " + original.parseJson().get("retry_token").stringValue();
    assertExit(original, 0, retryOptions);

    assertExit(submit(TRANSFER + " --attachment @a " + retryOptions), 0, "0:7:0 saved at index 0");
    List<String> payloads = read("--json").parseJson().findValuesAsString("payload_hex");
    assertThat(payloads).hasSize(1);
    Bytes logged = Bytes.parseHex(payloads.getFirst());
    assertThat(new RecordCipher(List.of(FakeCluster.getClientSecret(2))).decryptRecord(logged))
        .isEmpty();
    Bytes decrypted =
        new RecordCipher(List.of(FakeCluster.getClientSecret(1)))
            .decryptRecord(logged)
            .orElseThrow()
            .instruction();
    assertThat(Transfer.parse(decrypted).attachment()).isEqualTo(Bytes.encodeUtf8("a"));
    assertExit(submit(TRANSFER + " --attachment @b " + retryOptions), 1, "token_reused");
  }

  /** Bug 1701. A damaged tag stands for a missing decryption key. */
  @Test
  void aRetryThatCannotDecryptItsEarlierRunIsNoReusedToken() throws IOException {
    assertExit(submit("--from 0:0 --to 1:0 --amount 5 --attachment @a"), 0, "saved at index 0");
    byte[] logged =
        Bytes.parseHex(read("--json").parseJson().findValuesAsString("payload_hex").getFirst())
            .toArray();
    logged[logged.length - 1] ^= 1;
    Files.write(directory.resolve("record"), logged);
    assertExit(submit("--token-file @token --allow-transfers @record"), 0, "saved at index 1");
    String retryOptions = "--token-file @token --from 0:0 --to 1:0 --attachment @a --amount ";

    assertExit(submit(retryOptions + 5), 1, "attachment_unreadable at index 1");
    assertExit(submit(retryOptions + 6), 1, "token_reused at index 1");
    assertThat(read("--json").parseJson().get("entries")).hasSize(2);
  }

  @Test
  void aRecordThatDecodesAsATransferIsSavedOnlyOnRequest() throws IOException {
    Transfer transfer = new Transfer(new AccountId(0, 0), new AccountId(1, 0), 5, Bytes.EMPTY);
    Files.write(directory.resolve("record"), transfer.toBytes().toArray());

    assertExit(submit("@a @record"), 2, "would move money");
    assertThat(read("--json").parseJson().get("entries")).isEmpty();
    assertExit(submit("--allow-transfers @record"), 0, "saved at index 0");
  }

  @Test
  void runsWithOneTokenFilePayOnceAndSendNothingBeforeItIsStored() {
    assertThat(submit(TRANSFER + " --token-file @missing/token").exitCode()).isNotZero();
    assertThat(read("--json").parseJson().get("entries")).isEmpty();

    assertExit(submit(TRANSFER + " --token-file @token"), 0, "saved at index 0");
    assertExit(submit(TRANSFER + " --token-file @token"), 0, "saved at index 0");
    assertThat(read("--json").parseJson().get("entries")).hasSize(1);
  }

  @Test
  void readPrintsRangesInstructionsOutcomesAndBalances() {
    submit("--stream 0 @a @b @a");

    assertThat(read("--from 1").out())
        .isEqualTo("index,member,stream,sequence,payload_hex\n1,0,0,1,62\n2,0,0,2,61\n");
    JsonNode followed = read("--follow --count 2 --replica 3 --json").parseJson();
    assertThat(followed.get("entries").findValuesAsString("payload_hex"))
        .containsExactly("61", "62");
    assertThat(followed.get("log_size").longValue()).isEqualTo(3);
    assertExit(read("--id 0:0:1 --receipt @found"), 0, "1,0,0,1,62");
    assertExit(execute("verify --genesis @genesis.json @found"), 0, "0:0:1 is saved at index 1");
    assertExit(read("--id 0:0:3"), 1, "not in the log");
    assertExit(read("--outcome 2"), 0, "settled");
    assertExit(read("--balance 0:0"), 0, "account 0:0 has 3 at log size 3");
  }

  @Test
  void wrongUsageExitsWith2AndNamesTheCause() {
    assertExit(submit("--from 0:0 --amount 5"), 2, "expected --from, --to and --amount");
    assertExit(submit("--from 0:0 --to 1:0 --amount 0"), 2, "amount is 0");
    assertExit(submit("--from 1:0 --to 2:0 --amount 5"), 2, "expected an account of --member 0");
    assertExit(submit("--from 0:0 --to 1:1 --amount 5"), 2, "account 1:1 does not exist");
    assertExit(submit("--from 0:0 --to 77:0 --amount 5"), 2, "member of account 77:0 is 77");
    assertExit(submit("--stream 256 @a"), 2, "reserved for a gateway");
    assertExit(submit("--retry 0:511:0:0000000000000001 @a"), 2, "reserved for a gateway");
    assertExit(
        execute("submit --lab @missing --member 0 @a"),
        2,
        "not available in the production package");
    assertExit(execute("read --genesis @genesis.json --member 0 --key @."), 2, "is a directory");
    assertThat(read("--json").parseJson().get("entries")).isEmpty();
    assertExit(submit("--amount 5 @a"), 2, "not both");
    assertExit(submit(TRANSFER + " --retry 0:7:0"), 2, "expected member:stream:sequence:writer");
    assertExit(submit("--lock-file @missing/lock @a"), 2, "is not writable");
    assertExit(submit("@missing"), 2, "no such file");
    assertExit(read("--follow --balance 0:0"), 2, "only one of");
    assertExit(read("--balance 0:1"), 2, "account 0:1 does not exist");
    assertExit(read("--id 0:0"), 2, "expected member:stream:sequence");
    assertExit(execute("read --member 0"), 2, "exactly one of --genesis and --lab");
    assertExit(execute("read --genesis @genesis.json --member 0"), 2, "needs --key");
    assertExit(
        execute("read --genesis @genesis.json --member 1 --key @client.key"),
        2,
        "client key of member 1");
  }

  @Test
  void unreachableClusterExitsWith1() {
    cluster.close();

    assertExit(submit("--timeout-s 1 @a"), 1, "no verified answer within 1000 ms");
  }
}
