package org.zinnia.tierlog.client.attachment;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** The JDK's AES-GCM, with one instance for each thread. */
final class AesGcm {
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(AesGcm::createCipher);

  private AesGcm() {}

  static byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  static Bytes encryptBytes(SecretKey key, Bytes nonce, Bytes associatedData, Bytes plaintext) {
    try {
      return Bytes.wrap(runCipher(Cipher.ENCRYPT_MODE, key, nonce, associatedData, plaintext));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt " + plaintext.getLength() + " bytes", e);
    }
  }

  static byte[] decryptBytes(SecretKey key, Bytes nonce, Bytes associatedData, Bytes ciphertext)
      throws GeneralSecurityException {
    return runCipher(Cipher.DECRYPT_MODE, key, nonce, associatedData, ciphertext);
  }

  private static byte[] runCipher(
      int mode, SecretKey key, Bytes nonce, Bytes associatedData, Bytes input)
      throws GeneralSecurityException {
    Cipher cipher = CIPHER.get();
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.toArray()));
    cipher.updateAAD(associatedData.toArray());
    return cipher.doFinal(input.toArray());
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides AES-GCM", e);
    }
  }
}
