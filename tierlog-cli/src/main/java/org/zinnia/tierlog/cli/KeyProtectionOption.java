package org.zinnia.tierlog.cli;

import java.io.IOException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import picocli.CommandLine.Option;

/** Keeps a command from writing unencrypted key files unless it is asked to. */
final class KeyProtectionOption {
  @Option(
      names = "--plain",
      description =
          "Write unencrypted key files. Without it, "
              + Passphrase.FILE_VARIABLE
              + " must name a file with a passphrase.")
  boolean isPlain;

  void checkProtection() throws IOException {
    boolean hasPassphrase = Passphrase.readConfigured() != null;
    Checks.checkArgument(
        isPlain || hasPassphrase,
        "set %s to a file with the passphrase that encrypts the new keys, or pass --plain to store them unencrypted",
        Passphrase.FILE_VARIABLE);
    Checks.checkArgument(
        !isPlain || !hasPassphrase, "--plain excludes %s, which is set", Passphrase.FILE_VARIABLE);
  }
}
