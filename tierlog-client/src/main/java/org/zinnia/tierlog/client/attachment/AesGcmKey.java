package org.zinnia.tierlog.client.attachment;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A key of the JDK's AES-GCM. It keeps its own ciphers, because expanding a key costs as much as
 * encrypting a payment, and a cipher skips that for the key that it last had. Thread-safe.
 */
final class AesGcmKey {
  static final int NONCE_BYTES = 12;

  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKey key;

  /** At most one for each thread that has used this key at the same time. */
  private final Queue<Cipher> idleCiphers = new ConcurrentLinkedQueue<>();

  AesGcmKey(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  static byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  byte[] getEncoded() {
    return key.getEncoded();
  }

  Bytes encryptBytes(Bytes nonce, Bytes associatedData, Bytes plaintext) {
    try {
      return Bytes.wrap(runCipher(Cipher.ENCRYPT_MODE, nonce, associatedData, plaintext));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt " + plaintext.getLength() + " bytes", e);
    }
  }

  byte[] decryptBytes(Bytes nonce, Bytes associatedData, Bytes ciphertext)
      throws GeneralSecurityException {
    return runCipher(Cipher.DECRYPT_MODE, nonce, associatedData, ciphertext);
  }

  private byte[] runCipher(int mode, Bytes nonce, Bytes associatedData, Bytes input)
      throws GeneralSecurityException {
    Cipher idle = idleCiphers.poll();
    Cipher cipher = idle != null ? idle : Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce.toArray()));
    cipher.updateAAD(associatedData.toArray());
    byte[] output = cipher.doFinal(input.toArray());
    idleCiphers.add(cipher);
    return output;
  }
}
