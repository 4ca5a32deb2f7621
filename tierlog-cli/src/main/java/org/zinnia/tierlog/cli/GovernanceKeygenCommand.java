package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.server.config.KeyGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog governance keygen}. */
@Command(name = "keygen", description = "Create a governance key, which can stay offline.")
final class GovernanceKeygenCommand implements Callable<Integer> {
  record Result(String privateKeyFile, String publicKeyFile) {}

  @Mixin Output output = new Output();
  @Mixin KeyProtectionOption protection = new KeyProtectionOption();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory to create.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    protection.checkProtection();
    KeyGenerator.generateGovernanceKey(directory, Crypto.createNative());
    Result result =
        new Result(
            KeyFile.Kind.GOVERNANCE.resolveFile(directory).toString(),
            KeyGenerator.resolvePublicGovernanceKeyFile(directory).toString());
    output.printResult(
        result,
        () ->
            "private key  %s%npublic key   %s (pass it to 'keygen --governance-key')"
                .formatted(result.privateKeyFile(), result.publicKeyFile()));
    return ExitCodes.SUCCESS;
  }
}
