package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that submits a file, its first parameter, with a quorum's signature files. */
abstract class QuorumSubmitCommand implements Callable<Integer> {
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin Output output = new Output();

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SIGNATURE",
      description = "The signature files.")
  List<Path> signatureFiles = new ArrayList<>();

  /** Returns the signatures by member, or throws if {@code isValid} fails for one file. */
  Map<Integer, Bytes> readSignatures(String subject, BiPredicate<Integer, Bytes> isValid)
      throws IOException {
    Map<Integer, Bytes> signatures = new TreeMap<>();
    for (Path file : signatureFiles) {
      SignatureFile content = SignatureFile.FORMAT.read(file);
      Checks.checkArgument(
          isValid.test(content.member(), content.signature()),
          "signature file %s is not member %d's signature of this %s",
          file,
          content.member(),
          subject);
      signatures.put(content.member(), content.signature());
    }
    return signatures;
  }
}
