package org.zinnia.tierlog.client.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Uses Debian's softhsm2 and opensc. The build sets {@code SOFTHSM2_CONF}. */
@Execution(ExecutionMode.SAME_THREAD)
class Pkcs11SignerTest {
  private static final String MODULE = "/usr/lib/softhsm/libsofthsm2.so";
  private static final Bytes MESSAGE = Bytes.encodeUtf8("message");
  private static final int MAX_HANDLE = 1000;

  @TempDir static Path directory;

  @BeforeAll
  static void createToken() throws Exception {
    Files.writeString(
        Path.of(System.getenv("SOFTHSM2_CONF")),
        "directories.tokendir = " + Files.createDirectory(directory.resolve("tokens")));
    Files.writeString(directory.resolve("pin"), "\uFEFF482913\r\n");
    runCommand("softhsm2-util --init-token --free --label 'my bank' --so-pin 771204 --pin 482913");
    String generate =
        "pkcs11-tool --module " + MODULE + " --token-label 'my bank' --pin 482913 --keypairgen";
    runCommand(generate + " --key-type EC:edwards25519 --label payments");
    runCommand(generate + " --key-type EC:prime256v1 --label ecdsa");
  }

  @Test
  void waitsWhileTheTokenRefusesAndThenSigns() throws Exception {
    KeyFile.writeUri(directory.resolve("client.key"), createUri());
    Signer signer = ClientKeys.openSigner(directory.resolve("client.key"));
    Bytes signature = signer.sign(MESSAGE);
    assertThat(new NativeEd25519Scheme().verify(signer.getPublicKey(), MESSAGE, signature))
        .isTrue();
    assertThat(ClientKeys.readDecryptionSecrets(directory.resolve("client.key"))).isEmpty();

    Files.writeString(directory.resolve("pin"), "000000");
    closeAllSessions();
    CompletableFuture<Bytes> delayed = CompletableFuture.supplyAsync(() -> signer.sign(MESSAGE));
    assertThatThrownBy(() -> delayed.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    assertThatThrownBy(() -> Pkcs11Signer.open(createUri()))
        .as("bug 651: only invalid input has the exit code after which systemd does not restart")
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("has rejected the PIN");

    Files.writeString(directory.resolve("pin"), "482913");
    assertThat(delayed.get(1, TimeUnit.MINUTES)).isEqualTo(signature);
  }

  /** Bug 1061. The PIN is changed in place, and the file keeps its time, to show any login. */
  @Test
  void aRejectedPinFileIsNotTriedByALaterProcessUntilItIsWrittenAnew() throws Exception {
    Path pinFile = Files.writeString(directory.resolve("other-pin"), "000000");
    FileTime rejectedTime = Files.getLastModifiedTime(pinFile);
    String uri = createUri().replace(directory.resolve("pin").toString(), pinFile.toString());
    Path record = directory.resolve("rejected-pin");
    closeAllSessions();
    assertThatThrownBy(() -> Pkcs11Signer.open(uri, record)).hasMessageContaining("has rejected");

    Files.setLastModifiedTime(Files.writeString(pinFile, "482913"), rejectedTime);
    assertThatThrownBy(() -> Pkcs11Signer.open(uri, record)).hasMessageContaining("has rejected");

    Files.setLastModifiedTime(pinFile, FileTime.fromMillis(rejectedTime.toMillis() + 1000));
    assertThat(Pkcs11Signer.open(uri, record).sign(MESSAGE).getLength()).isPositive();
  }

  /** Bug 652. */
  @Test
  void everySignerFindsATokenThatHasReturned() throws Exception {
    Signer signer = Pkcs11Signer.open(createUri());
    Signer idleSigner = Pkcs11Signer.open(createUri());
    Bytes signature = signer.sign(MESSAGE);

    Path removed = Files.move(directory.resolve("tokens"), directory.resolve("removed"));
    CompletableFuture<Bytes> delayed = CompletableFuture.supplyAsync(() -> signer.sign(MESSAGE));
    assertThatThrownBy(() -> delayed.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    Files.move(removed, directory.resolve("tokens"));

    assertThat(delayed.get(20, TimeUnit.SECONDS)).isEqualTo(signature);
    assertThat(idleSigner.sign(MESSAGE)).isEqualTo(signature);
  }

  @ParameterizedTest
  @CsvSource({
    "my%20bank, other, no token with the label",
    "payments, other, has no private keys",
    "payments, ecdsa, has no private keys",
    "pin-source, pin-value, expected pkcs11:token=LABEL",
    "libsofthsm2, missing, missing.so"
  })
  void namesWhatIsWrongWithAUri(String part, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> Pkcs11Signer.open(createUri().replace(part, replacement)))
        .hasMessageContaining(expectedMessage);
  }

  private static void closeAllSessions() throws Exception {
    Pkcs11Module module = Pkcs11Module.load(Path.of(MODULE));
    IntStream.range(0, MAX_HANDLE)
        .forEach(handle -> module.tryCall(Pkcs11Module.Call.CLOSE_SESSION, handle));
  }

  private static String createUri() {
    return "pkcs11:token=my%20bank;object=payments?module-path="
        + MODULE
        + "&pin-source=file:"
        + directory.resolve("pin");
  }

  private static void runCommand(String command) throws Exception {
    Process process = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true).start();
    String output = process.inputReader().lines().collect(Collectors.joining("\n"));
    assertThat(process.waitFor()).as(output).isZero();
  }
}
