package org.zinnia.tierlog.lab.simulation.crypto;

import java.nio.ByteBuffer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Signs by multiplying a hash of the message by the key, modulo 2^64. The public key is the key
 * itself. Keys and signatures are padded with zeros to the length of the real ones.
 */
record LinearSigner(long key, Bytes publicKey, int signatureLength) implements Signer {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** A {@code secret} that starts with 64 zero bits gives the key 0, with a distinct public key. */
  static LinearSigner derive(Bytes secret, int keyLength, int signatureLength) {
    long hash = hashBytes(secret);
    if (secret.getLength() >= Long.BYTES && decodeValue(secret) == 0) {
      byte[] publicKey = ByteBuffer.allocate(keyLength).putLong(0).putLong(hash).array();
      return new LinearSigner(0, Bytes.wrap(publicKey), signatureLength);
    }
    return new LinearSigner(hash, encodeValue(hash, keyLength), signatureLength);
  }

  @Override
  public Bytes getPublicKey() {
    return publicKey;
  }

  @Override
  public Bytes sign(Bytes message) {
    return encodeValue(key * hashBytes(message), signatureLength);
  }

  /** Returns an odd value. Odd values are invertible, so distinct keys give distinct signatures. */
  static long hashBytes(Bytes bytes) {
    ByteBuffer buffer = bytes.asByteBuffer();
    long hash = bytes.getLength();
    while (buffer.hasRemaining()) {
      hash ^= buffer.remaining() >= Long.BYTES ? buffer.getLong() : buffer.get();
      hash *= GOLDEN_RATIO;
      hash ^= hash >>> 29;
    }
    return (hash * GOLDEN_RATIO) | 1;
  }

  static Bytes encodeValue(long value, int length) {
    return Bytes.wrap(ByteBuffer.allocate(length).putLong(value).array());
  }

  static long decodeValue(Bytes encoding) {
    return encoding.asByteBuffer().getLong();
  }
}
