package org.zinnia.tierlog.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Ed25519 (RFC 8032) through AWS-LC, the native library of the Amazon Corretto Crypto Provider. The
 * provider is loaded on first use and is never installed, so the application's own providers are
 * unaffected. It accepts messages of up to 1 MiB.
 *
 * <p>Each thread keeps one verifier, which frees the previous native key when it is given the next.
 * Native memory is therefore bounded by the thread count, whatever keys peers send.
 */
public final class NativeEd25519Scheme implements Ed25519Scheme {
  private static final String ALGORITHM = "Ed25519";

  /** The DER encoding of a SubjectPublicKeyInfo (RFC 8410), up to the raw key. */
  private static final Bytes X509_PREFIX = Bytes.parseHex("302a300506032b6570032100");

  /**
   * The y coordinates of the points of order 1, 2, 4 and 8, then the unreduced forms of 0 and 1.
   * Anyone can sign for such a key, and AWS-LC does not check a key's order.
   */
  private static final List<Bytes> SMALL_ORDER_KEYS =
      Stream.of(
              "0100000000000000000000000000000000000000000000000000000000000000",
              "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
              "0000000000000000000000000000000000000000000000000000000000000000",
              "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
              "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
              "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
              "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")
          .map(Bytes::parseHex)
          .toList();

  private static final ThreadLocal<Signature> VERIFIER =
      ThreadLocal.withInitial(NativeEd25519Scheme::createSignature);

  @Override
  public Signer createSigner(Bytes secret) {
    Checks.checkRange(
        "secret length", secret.getLength(), Signer.SECRET_BYTES, Signer.SECRET_BYTES);
    try {
      // Neither provider can derive a public key from a private one, except while generating both.
      KeyPairGenerator generator = KeyPairGenerator.getInstance(ALGORITHM, "SunEC");
      generator.initialize(NamedParameterSpec.ED25519, new FixedSecret(secret));
      return new NativeSigner(generator.generateKeyPair());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create an Ed25519 signer", e);
    }
  }

  @Override
  public boolean isValidPublicKey(Bytes publicKey) {
    return Ed25519.validatePublicKeyFull(publicKey.toArray(), 0);
  }

  @Override
  public boolean verify(Bytes publicKey, Bytes message, Bytes signature) {
    if (publicKey.getLength() != PUBLIC_KEY_BYTES
        || signature.getLength() != SIGNATURE_BYTES
        || hasSmallOrder(publicKey)) {
      return false;
    }
    Signature verifier = VERIFIER.get();
    try {
      verifier.initVerify(new RawPublicKey(publicKey));
      verifier.update(message.asByteBuffer());
      return verifier.verify(signature.toArray());
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static boolean hasSmallOrder(Bytes publicKey) {
    byte[] coordinate = publicKey.toArray();
    coordinate[PUBLIC_KEY_BYTES - 1] &= Byte.MAX_VALUE; // The top bit is the sign of x.
    return SMALL_ORDER_KEYS.contains(Bytes.wrap(coordinate));
  }

  private static Signature createSignature() {
    try {
      return Signature.getInstance(ALGORITHM, AmazonCorrettoCryptoProvider.INSTANCE);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "cannot load the native Ed25519 library: "
              + AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError(),
          e);
    }
  }

  private static final class NativeSigner implements Signer {
    private final Bytes publicKey;

    /** Guarded by {@code this}. It keeps the expanded native key between signatures. */
    private final Signature signature = createSignature();

    NativeSigner(KeyPair keyPair) throws GeneralSecurityException {
      byte[] encoded = keyPair.getPublic().getEncoded();
      publicKey = Bytes.wrap(Arrays.copyOfRange(encoded, X509_PREFIX.getLength(), encoded.length));
      signature.initSign(keyPair.getPrivate());
    }

    @Override
    public Bytes getPublicKey() {
      return publicKey;
    }

    @Override
    public synchronized Bytes sign(Bytes message) {
      try {
        signature.update(message.asByteBuffer());
        return Bytes.wrap(signature.sign());
      } catch (SignatureException e) {
        throw new IllegalStateException("cannot sign " + message.getLength() + " bytes", e);
      }
    }
  }

  /** Hands a key to the provider without the JDK's key factory, which would decode the point. */
  private record RawPublicKey(Bytes key) implements PublicKey {
    @Override
    public String getAlgorithm() {
      return "EdDSA";
    }

    @Override
    public String getFormat() {
      return "X.509";
    }

    @Override
    public byte[] getEncoded() {
      return new Encoder(X509_PREFIX.getLength() + PUBLIC_KEY_BYTES)
          .writeFixedBytes(X509_PREFIX)
          .writeFixedBytes(key)
          .toBytes()
          .toArray();
    }
  }

  /** Supplies a given private key to a key pair generator. */
  private static final class FixedSecret extends SecureRandom {
    private static final long serialVersionUID = 1;

    private final transient Bytes secret;

    FixedSecret(Bytes secret) {
      this.secret = secret;
    }

    @Override
    public void nextBytes(byte[] destination) {
      secret.copyTo(destination, 0);
    }
  }
}
