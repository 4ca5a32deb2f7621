package org.zinnia.tierlog.protocol.proof;

import io.grpc.Metadata;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Identifies a member's client to one replica of one cluster. The replica that receives it
 * therefore cannot use it anywhere else.
 *
 * @param keyIndex which of the member's client keys signed it
 * @param replica the member id of the replica that it is for
 * @param expiresAtMs Unix time after which it opens no new call
 */
public record ClientToken(int member, int keyIndex, int replica, long expiresAtMs, Bytes signature)
    implements Encodable {
  /** The gRPC metadata entry that holds the encoded token. */
  public static final Metadata.Key<byte[]> METADATA_KEY =
      Metadata.Key.of("tierlog-token-bin", Metadata.BINARY_BYTE_MARSHALLER);

  public static ClientToken create(
      Hash clusterId, int member, int keyIndex, int replica, long expiresAtMs, Signer clientKey) {
    Bytes message =
        new ClientToken(member, keyIndex, replica, expiresAtMs, Bytes.EMPTY)
            .createMessage(clusterId);
    return new ClientToken(member, keyIndex, replica, expiresAtMs, clientKey.sign(message));
  }

  public static ClientToken decode(Decoder decoder) {
    return new ClientToken(
        decoder.readInt(),
        decoder.readByte(),
        decoder.readInt(),
        decoder.readLong(),
        decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  /**
   * Checks the token on the replica of member {@code ownMember}.
   *
   * @throws InvalidProofException if it does not authenticate {@link #member} there
   */
  public void verify(Epoch epoch, int ownMember, long wallClockMs) {
    InvalidProofException.checkProof(
        replica == ownMember,
        "the token is for replica %d, but this is replica %d",
        replica,
        ownMember);
    InvalidProofException.checkProof(
        wallClockMs <= expiresAtMs,
        "the token expired at %d ms, and the replica's clock reads %d ms",
        expiresAtMs,
        wallClockMs);
    InvalidProofException.checkProof(
        epoch.getConfiguration().hasNode(member), "the token is of unknown member %d", member);
    Bytes key = epoch.getConfiguration().findClientKey(member, keyIndex);
    InvalidProofException.checkProof(
        key != null
            && epoch
                .getCrypto()
                .ed25519()
                .verify(key, createMessage(epoch.getClusterId()), signature),
        "the token is not signed for this cluster by client key %d of member %d",
        keyIndex,
        member);
  }

  private Bytes createMessage(Hash clusterId) {
    return Domain.CLIENT_TOKEN.createMessage(clusterId, this::encodeStatement);
  }

  private void encodeStatement(Encoder encoder) {
    encoder.writeInt(member).writeByte(keyIndex).writeInt(replica).writeLong(expiresAtMs);
  }

  @Override
  public void encode(Encoder encoder) {
    encodeStatement(encoder);
    encoder.writeFixedBytes(signature);
  }
}
