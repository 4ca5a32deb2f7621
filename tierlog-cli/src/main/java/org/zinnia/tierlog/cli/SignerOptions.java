package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for a command that writes a signature by a member's vote key. */
final class SignerOptions {
  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();

  @Option(
      names = "--member",
      required = true,
      paramLabel = "M",
      description = "The member to sign as.")
  int member;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The member's current vote key. Optional with --lab.")
  @Nullable Path keyFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The signature file to create.")
  Path signatureFile = Path.of("");

  Epoch fetchLatestEpoch() throws IOException {
    return epochOptions.fetchLatestEpoch(cluster.readGenesis());
  }

  void writeSignature(Epoch epoch, Bytes message) throws IOException {
    epoch.getConfiguration().checkActive(member);
    Path file = cluster.resolveKeyFile(keyFile, member, KeyFile.Kind.VOTE);
    Signer signer = epoch.getCrypto().bls().createSigner(KeyFile.read(file, KeyFile.Kind.VOTE));
    Checks.checkArgument(
        signer.getPublicKey().equals(epoch.getMember(member).voteKey()),
        "key file %s is not the current vote key of member %d",
        file,
        member);
    SignatureFile.FORMAT.write(signatureFile, new SignatureFile(member, signer.sign(message)));
  }
}
