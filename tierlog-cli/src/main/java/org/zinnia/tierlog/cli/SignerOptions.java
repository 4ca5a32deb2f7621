package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Function;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import picocli.CommandLine.Option;

/** A mixin for a command that writes a member's signature. */
final class SignerOptions extends MemberOptions {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The signature file to create.")
  Path signatureFile = Path.of("");

  /** Signs with the key that {@code keySelector} finds in the member's current description. */
  void writeSignature(Epoch epoch, Function<Member, Bytes> keySelector, Bytes message)
      throws IOException {
    epoch.getConfiguration().checkActive(member);
    Bytes publicKey = keySelector.apply(epoch.getMember(member));
    Member primarySite = epoch.getConfiguration().memberships().get(member).member();
    KeyFile.Kind kind =
        publicKey.equals(epoch.getMember(member).voteKey())
                || publicKey.equals(primarySite.voteKey())
            ? KeyFile.Kind.VOTE
            : KeyFile.Kind.GOVERNANCE;
    Path file = cluster.resolveKeyFile(keyFile, member, kind);
    Signer signer = epoch.getCrypto().bls().createSigner(KeyFile.read(file, kind));
    Checks.checkArgument(
        signer.getPublicKey().equals(publicKey),
        "key file %s is not the current %s key of member %d",
        file,
        kind.name().toLowerCase(Locale.ROOT),
        member);
    SignatureFile.FORMAT.write(signatureFile, new SignatureFile(member, signer.sign(message)));
  }
}
