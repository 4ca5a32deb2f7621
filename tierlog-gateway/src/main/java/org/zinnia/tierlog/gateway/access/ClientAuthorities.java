package org.zinnia.tierlog.gateway.access;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.zinnia.tierlog.protocol.Checks;

/** The certificates that may have issued a caller's certificate. */
record ClientAuthorities(PemFile file, List<X509Certificate> certificates) {
  /** Throws {@link IllegalArgumentException} unless one of the certificates is valid. */
  static ClientAuthorities readFile(Path path) throws IOException {
    PemFile file = new PemFile("--tls-client-ca", path);
    List<X509Certificate> usable =
        file.readCertificates().stream().filter(ClientAuthorities::canAdmitCaller).toList();
    Checks.checkArgument(
        !usable.isEmpty(), "%s has no certificate of an authority or of a caller", file);
    ClientAuthorities authorities = new ClientAuthorities(file, usable);
    Optional<String> failure = authorities.findFailure();
    Checks.checkArgument(failure.isEmpty(), "%s", failure.orElse(""));
    return authorities;
  }

  Optional<String> findFailure() {
    return listValidCertificates().isEmpty()
        ? file.findValidityError(certificates.getFirst())
        : Optional.empty();
  }

  /** Returns when the last authority expires. */
  Instant getExpiry() {
    return Collections.max(Lists.transform(certificates, X509Certificate::getNotAfter)).toInstant();
  }

  /** Returns the certificates that may issue others. */
  List<X509Certificate> listIssuers() {
    return certificates.stream().filter(ClientAuthorities::isAuthority).toList();
  }

  /**
   * Repeats the handshake's check, without the authorities that have expired. The JDK lets any
   * trust anchor of X.509 version 1 issue certificates, so a listed caller anchors only itself. It
   * also lets one with the anchor's subject do so, so the path gets only authorities.
   */
  void verifyChain(List<X509Certificate> chain) throws GeneralSecurityException, IOException {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    for (X509Certificate certificate : listValidCertificates()) {
      if (isAuthority(certificate) || certificate.equals(chain.getFirst())) {
        anchors.setCertificateEntry(Integer.toString(anchors.size()), certificate);
      }
    }
    if (anchors.size() == 0) {
      throw new CertificateException(
          "--tls-client-ca lists neither it nor a valid authority, which needs CA:TRUE");
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(anchors);
    ((X509TrustManager) factory.getTrustManagers()[0])
        .checkClientTrusted(
            Stream.concat(
                    Stream.of(chain.getFirst()),
                    chain.stream().skip(1).filter(ClientAuthorities::isAuthority))
                .toArray(X509Certificate[]::new),
            chain.getFirst().getPublicKey().getAlgorithm());
  }

  /** A caller's own certificate may be listed instead of its authority. */
  private static boolean canAdmitCaller(X509Certificate certificate) {
    try {
      return isAuthority(certificate)
          || ServerCertificate.allowsPurpose(certificate, KeyPurposeId.id_kp_clientAuth);
    } catch (CertificateParsingException _) {
      return false;
    }
  }

  static boolean isAuthority(X509Certificate certificate) {
    return certificate.getBasicConstraints() >= 0;
  }

  private List<X509Certificate> listValidCertificates() {
    return certificates.stream()
        .filter(certificate -> file.findValidityError(certificate).isEmpty())
        .toList();
  }
}
