package org.zinnia.tierlog.server.transport;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A replica's TLS key with its certificate from the genesis. Peers and clients see the same one.
 */
public final class TlsIdentity {
  /**
   * Netty passes the key through a key store in memory. The default type, PKCS #12, would derive a
   * key from the empty password for each context.
   */
  private static final String KEY_STORE_TYPE = "JKS";

  private final PrivateKey key;
  private final X509Certificate certificate;

  /**
   * Parses a PKCS #8 key and a DER certificate.
   *
   * @throws IllegalArgumentException if either is malformed, or they do not belong together
   */
  public TlsIdentity(Bytes privateKey, Bytes certificate) {
    boolean isKeyPair;
    try {
      this.key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(privateKey.toArray()));
      this.certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(certificate.toArray()));
      isKeyPair = isKeyPair();
    } catch (GeneralSecurityException | RuntimeException e) {
      // Providers also throw unchecked exceptions, as for an Ed25519 public key of 0 bytes.
      throw new IllegalArgumentException("the TLS key or certificate is malformed: " + e, e);
    }
    Checks.checkArgument(isKeyPair, "the TLS key does not match the certificate in the genesis");
  }

  /** Starts a TLS 1.3 server context that presents this identity. */
  public SslContextBuilder createServerBuilder() {
    return configureBuilder(SslContextBuilder.forServer(key, certificate));
  }

  SslContextBuilder createClientBuilder() {
    return configureBuilder(SslContextBuilder.forClient().keyManager(key, certificate));
  }

  private static SslContextBuilder configureBuilder(SslContextBuilder builder) {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols(SslProtocols.TLS_v1_3)
        .keyStoreType(KEY_STORE_TYPE);
  }

  private boolean isKeyPair() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance("SHA256withECDSA", AmazonCorrettoCryptoProvider.INSTANCE);
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }
}
