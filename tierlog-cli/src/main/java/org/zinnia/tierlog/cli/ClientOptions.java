package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import picocli.CommandLine.Option;

/** A mixin with what a command needs to act as a member's client. */
final class ClientOptions extends MemberOptions {
  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description =
          "How long to wait for an answer or for the receipts (default: ${DEFAULT-VALUE}).")
  int timeoutS = 60;

  /** Returns a context for one client. The caller closes it, which also closes the client. */
  ClientContext createContext() throws IOException {
    Checks.checkRange("--timeout-s", timeoutS, 1, Integer.MAX_VALUE / 1000);
    return new ClientContext(cluster.readGenesis(), Crypto.createNative(), 1);
  }

  ClientBuilder newClient(ClientContext context) throws IOException {
    return newClient(context, /* isLongRunning= */ false);
  }

  /** A long-running client waits for a failing HSM, and any other only for {@code --timeout-s}. */
  ClientBuilder newClient(ClientContext context, boolean isLongRunning) throws IOException {
    return newClient(context, isLongRunning, null);
  }

  /** See {@link ClientKeys#openSigner(Path, Path)} for {@code pinRejectionFile}. */
  ClientBuilder newClient(
      ClientContext context, boolean isLongRunning, @Nullable Path pinRejectionFile)
      throws IOException {
    Checks.checkRange("--member", member, 0, NodeIds.MAX_ID);
    epochOptions.bootstrapEpochs(context.getEpochs());
    Path file = resolveKeyFile();
    Signer key =
        KeyFile.readUri(file).isPresent() && !isLongRunning
            ? TimedSigner.openSigner(
                () -> ClientKeys.openSigner(file, pinRejectionFile), Duration.ofSeconds(timeoutS))
            : ClientKeys.openSigner(file, pinRejectionFile);
    return context.newClient(member, key, timeoutS * 1000L);
  }

  Path resolveKeyFile() {
    return cluster.resolveKeyFile(keyFile, member, KeyFile.Kind.CLIENT);
  }

  void checkMayWrite() {
    Checks.checkArgument(
        !NodeIds.isObserver(member), "the key of observer %d can only read", member);
  }
}
