package org.zinnia.tierlog.protocol.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * What a batch's digest covers of one bundle. The header's root covers the instructions, so a
 * payload is hashed only once, and a signature can be checked without it.
 *
 * @param keyIndex which of the member's client keys signed
 */
public record BundleSummary(BundleHeader header, int keyIndex, Bytes signature)
    implements Encodable {
  /** Hashes the bundle's instructions. */
  public static BundleSummary compute(Bundle bundle) {
    return new BundleSummary(bundle.computeHeader(), bundle.getKeyIndex(), bundle.getSignature());
  }

  public static BundleSummary decode(Decoder decoder) {
    return new BundleSummary(
        BundleHeader.decode(decoder),
        decoder.readByte(),
        decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  /** Returns the digest by which a {@link Batch} names the body with these bundles. */
  public static Hash computeBodyDigest(List<BundleSummary> bundles) {
    return Domain.BATCH_BODY.computeHash(encoder -> encoder.writeList(bundles));
  }

  /** Returns why the bundle is not authorised in {@code epoch}, or null if it is. */
  public @Nullable String findFault(Epoch epoch) {
    int member = header.stream().member();
    Configuration configuration = epoch.getConfiguration();
    if (!configuration.isActive(member)) {
      return configuration.isRemoved(member)
          ? "member " + member + " has been removed"
          : "unknown member "
              + member
              + ": the cluster has "
              + configuration.memberships().size()
              + " members";
    }
    Bytes key = configuration.findClientKey(member, keyIndex);
    if (key == null) {
      return "member " + member + " has no client key with index " + keyIndex;
    }
    String termFault = header.findTermFault(epoch);
    if (termFault != null) {
      return termFault;
    }
    return epoch
            .getCrypto()
            .ed25519()
            .verify(key, header.createMessage(epoch.getClusterId()), signature)
        ? null
        : "bundle signature does not match client key " + keyIndex + " of member " + member;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(header).writeByte(keyIndex).writeFixedBytes(signature);
  }
}
