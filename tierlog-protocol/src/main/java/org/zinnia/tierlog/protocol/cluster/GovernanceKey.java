package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;

/** The public half of the BLS key with which a member approves proposals. No replica needs it. */
public record GovernanceKey(Bytes publicKey, Bytes possessionProof) implements Encodable {
  public static final JsonFormat<GovernanceKey> FORMAT =
      new JsonFormat<>("public governance key file", GovernanceKey.class, 1, 4096);

  public GovernanceKey {
    Member.checkLength("publicKey", publicKey, BlsScheme.PUBLIC_KEY_BYTES);
    Member.checkLength("possessionProof", possessionProof, BlsScheme.SIGNATURE_BYTES);
  }

  public static GovernanceKey deriveFromSecret(Bytes secret, BlsScheme bls) {
    return new GovernanceKey(bls.createSigner(secret).getPublicKey(), bls.provePossession(secret));
  }

  static GovernanceKey decode(Decoder decoder) {
    return new GovernanceKey(
        decoder.readFixedBytes(BlsScheme.PUBLIC_KEY_BYTES),
        decoder.readFixedBytes(BlsScheme.SIGNATURE_BYTES));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(publicKey).writeFixedBytes(possessionProof);
  }
}
