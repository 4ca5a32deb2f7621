package org.zinnia.tierlog.protocol.crypto;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Trusts the certificates that a predicate accepts. It compares their bytes, so names and dates
 * play no part; TLS itself proves that the peer holds the key.
 */
public final class PinnedTrustManager extends X509ExtendedTrustManager {
  private final Predicate<Bytes> isPinned;

  public PinnedTrustManager(Predicate<Bytes> isPinned) {
    this.isPinned = isPinned;
  }

  private void checkPinned(X509Certificate[] chain) throws CertificateException {
    Bytes encoded = Bytes.wrap(chain[0].getEncoded());
    if (!isPinned.test(encoded)) {
      throw new CertificateException(
          "the TLS certificate with SHA-256 "
              + Hash.compute(encoded)
              + " is not a current member's");
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkPinned(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkPinned(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkPinned(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkPinned(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkPinned(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkPinned(chain);
  }
}
