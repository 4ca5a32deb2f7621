package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.server.config.VoteKeyIdentity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog encrypt-keys}. */
@Command(
    name = "encrypt-keys",
    description =
        "Encrypt the key files of a directory with the passphrase that "
            + Passphrase.FILE_VARIABLE
            + " names.")
final class EncryptKeysCommand implements Callable<Integer> {
  record Result(List<String> encryptedFiles) {}

  @Mixin Output output = new Output();

  @Option(
      names = "--old-passphrase-file",
      paramLabel = "FILE",
      description = "The passphrase with which the keys are encrypted now.")
  @Nullable Path oldPassphraseFile;

  @Parameters(paramLabel = "DIR", description = "A key directory.")
  Path keyDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Passphrase passphrase = Passphrase.readConfigured();
    if (passphrase == null) {
      throw new IllegalArgumentException(
          "set " + Passphrase.FILE_VARIABLE + " to the file with the new passphrase");
    }
    Passphrase oldPassphrase =
        oldPassphraseFile == null ? null : Passphrase.read(oldPassphraseFile);
    Result result = encryptFiles(keyDirectory, passphrase, oldPassphrase);
    output.printResult(result, () -> "encrypted " + String.join(", ", result.encryptedFiles()));
    if (Files.exists(KeyFile.Kind.VOTE.resolveFile(keyDirectory))) {
      output.printProgress(
          "restart a replica that runs on these keys with "
              + Passphrase.FILE_VARIABLE
              + " set, before the next key rotation or upgrade");
    }
    return ExitCodes.SUCCESS;
  }

  static Result encryptFiles(
      Path keyDirectory, Passphrase passphrase, @Nullable Passphrase oldPassphrase)
      throws IOException {
    // No file changes unless all can be read.
    Map<Path, String> contents = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(keyDirectory, "*.key")) {
      for (Path file : files) {
        if (KeyFile.readUri(file).isEmpty()) {
          contents.put(file, KeyFile.encryptContent(file, passphrase, oldPassphrase));
        }
      }
    }
    Checks.checkArgument(
        !contents.isEmpty(), "directory %s has no *.key file with a secret", keyDirectory);
    Path voteKey = KeyFile.Kind.VOTE.resolveFile(keyDirectory);
    byte[] voteKeyIdentity =
        contents.containsKey(voteKey) ? VoteKeyIdentity.readIdentity(voteKey) : null;
    for (Map.Entry<Path, String> content : contents.entrySet()) {
      UserPrincipal owner = Files.getOwner(content.getKey());
      SmallFiles.replaceFile(content.getKey(), content.getValue().getBytes(StandardCharsets.UTF_8));
      Files.setOwner(content.getKey(), owner);
    }
    if (voteKeyIdentity != null) {
      // Until the first start, the mark that format has written is valid only with that identity.
      VoteKeyIdentity.inheritIdentity(voteKey, voteKeyIdentity);
    }
    return new Result(contents.keySet().stream().map(Path::toString).toList());
  }
}
