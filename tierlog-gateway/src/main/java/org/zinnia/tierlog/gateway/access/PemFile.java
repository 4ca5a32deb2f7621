package org.zinnia.tierlog.gateway.access;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;

/** A PEM file, and the command's option that names it. It may hold both certificates and a key. */
record PemFile(String option, Path path) {
  List<X509Certificate> readCertificates() throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object object : readObjects()) {
      if (object instanceof X509CertificateHolder holder) {
        try {
          certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
        } catch (CertificateException e) {
          throw describeFailure(e);
        }
      }
    }
    Checks.checkArgument(!certificates.isEmpty(), "%s has no certificate in PEM", this);
    return List.copyOf(certificates);
  }

  PrivateKey readPrivateKey() throws IOException {
    for (Object object : readObjects()) {
      Object key = object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object;
      if (key instanceof PrivateKeyInfo keyInfo) {
        return new JcaPEMKeyConverter().getPrivateKey(keyInfo);
      }
    }
    throw new IllegalArgumentException(this + " has no unencrypted private key in PEM");
  }

  /** Returns why {@code certificate}, which is from this file, is not valid now. */
  Optional<String> findValidityError(X509Certificate certificate) {
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    Instant now = Instant.now();
    if (!now.isBefore(start) && !now.isAfter(end)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s: the certificate \"%s\" %s"
            .formatted(
                this,
                certificate.getSubjectX500Principal(),
                now.isAfter(end) ? "expired at " + end : "is not valid before " + start));
  }

  @Override
  public String toString() {
    return option + " " + path;
  }

  private List<Object> readObjects() throws IOException {
    String text = SmallFiles.readText(path, option, ReloadedFiles.MAX_FILE_BYTES);
    List<Object> objects = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        objects.add(object);
      }
    } catch (IOException | IllegalStateException e) {
      throw describeFailure(e);
    }
    return objects;
  }

  private IllegalArgumentException describeFailure(Exception cause) {
    return new IllegalArgumentException(this + " is malformed: " + cause.getMessage(), cause);
  }
}
