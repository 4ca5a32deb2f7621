package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Bug 17: a message is encrypted for the keys that its banks have when it is sent. */
@Timeout(120)
class IsoEncryptionTest {
  private static final Bytes NEW_SECRET = FakeCluster.getClientSecret(100);
  private static final String FILE = createFile("run", createKeyedTransaction("key", ""));

  private GatewayFixture fixture;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  @Test
  void encryptsForAKeyThatWasReplacedJustBeforeTheRequest() {
    postFile(fixture.gateway, FILE.replace("key", "earlier"));
    fixture.cluster.replaceClientKey(1, NEW_SECRET);

    postFile(fixture.gateway, FILE);

    assertOnlyNewKeyDecrypts();
  }

  /** Bug 1008. */
  @Test
  void aGatewayWithoutTheCurrentDecryptionKeyIsNotReadyAndDoesNotStart(@TempDir Path directory)
      throws Exception {
    fixture.cluster.replaceDecryptionKey(0, NEW_SECRET);
    HttpCaller caller = new HttpCaller(fixture.gateway);
    assertThat(caller.sendGet("/v1/accounts/0:0/balance").statusCode()).isEqualTo(200);

    assertThat(caller.sendGet("/v1/status").body()).contains("503", "no key decrypts");
    assertThatThrownBy(() -> fixture.startGateway(0, directory.resolve("stale")))
        .hasMessageContaining("no key decrypts");
  }

  /** The body exceeds the buffers, so its first transaction is encrypted before the change. */
  @Test
  void encryptsAgainForAKeyThatIsReplacedDuringTheUpload() throws Exception {
    String[] transactions =
        IntStream.range(0, 50)
            .mapToObj(
                i ->
                    createKeyedTransaction(
                        i == 0 ? "key" : "key" + i,
                        IsoFiles.createSupplementaryData("<n>" + "x".repeat(400_000) + "</n>")))
            .toArray(String[]::new);
    byte[] body = createFile("run", transactions).getBytes(UTF_8);
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
      String headers =
          "POST /v1/iso20022 HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/xml\r\n"
              + "Content-Length: "
              + body.length
              + "\r\n\r\n";
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      socket.getOutputStream().write(body, 0, body.length - 2);

      fixture.cluster.replaceClientKey(1, NEW_SECRET);
      fixture.connectClient(2).close();
      socket.getOutputStream().write(body, body.length - 2, 2);

      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
          .contains("200");
    }
    assertOnlyNewKeyDecrypts();
  }

  /** This cluster has no ledger. {@code SettlementLedgerTest} checks the resulting outcome. */
  @Test
  void exposesToTheLedgerThatAKeyWasReplacedAfterThePaymentWasSigned() throws Exception {
    List<Bytes> earlierKeys = getPayeeKeys();
    replaceKeyAfterSigning();

    Bytes attachment = SingleTransfer.tryParse(readInstruction("key")).transfer().attachment();
    assertThat(MessageRecipients.excludesKeys(attachment, earlierKeys)).isFalse();
    assertThat(MessageRecipients.excludesKeys(attachment, getPayeeKeys())).isTrue();
  }

  /** Bug 17: no record can recall a ciphertext that a replica has, but none is added to it. */
  @Test
  void letsARevokedKeyDecryptOnlyWhatWasSignedBeforeItsRevocation() throws Exception {
    replaceKeyAfterSigning();
    postFile(fixture.gateway, FILE.replace(">key<", ">later<"));

    AttachmentCipher revoked = new AttachmentCipher(List.of(FakeCluster.getClientSecret(1)));
    assertThat(revoked.decryptAttachment(readTransfer("key"))).isPresent();
    assertThat(revoked.decryptAttachment(readTransfer("later"))).isEmpty();
    assertThat(new AttachmentCipher(List.of(NEW_SECRET)).decryptAttachment(readTransfer("later")))
        .isPresent();
  }

  private void replaceKeyAfterSigning() throws InterruptedException {
    fixture.cluster.setRefusingBundles(true);
    int arrivalCount = fixture.cluster.countArrivals();
    var statuses =
        CompletableFuture.supplyAsync(
            () -> postFile(fixture.gateway, FILE), Thread::startVirtualThread);
    while (fixture.cluster.countArrivals() == arrivalCount) {
      Thread.sleep(10);
    }

    fixture.cluster.replaceClientKey(1, NEW_SECRET);
    fixture.cluster.setRefusingBundles(false);
    statuses.join();
  }

  private List<Bytes> getPayeeKeys() {
    return fixture
        .context
        .getEpochs()
        .getLatestEpoch()
        .getConfiguration()
        .getMember(1)
        .clientKeys();
  }

  private void assertOnlyNewKeyDecrypts() {
    Transfer transfer = readTransfer("key");
    assertThat(new AttachmentCipher(List.of(NEW_SECRET)).decryptAttachment(transfer)).isPresent();
    assertThat(
            new AttachmentCipher(List.of(FakeCluster.getClientSecret(1)))
                .decryptAttachment(transfer))
        .isEmpty();
  }

  private Transfer readTransfer(String key) {
    return new MessageCipher(List.of(FakeCluster.getClientSecret(0)), () -> null)
        .readRecord(readInstruction(key))
        .findPayment()
        .transfer();
  }

  private Bytes readInstruction(String key) {
    long index =
        HttpCaller.parseJson(new HttpCaller(fixture.gateway).sendGet("/v1/payments/" + key))
            .required("index")
            .asLong();
    try (TierlogClient client = fixture.connectClient(2)) {
      return client.readRange(index, 1).join().entries().getFirst().instruction();
    }
  }
}
