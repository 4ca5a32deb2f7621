package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v1CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate for 127.0.0.1, and its keys. */
record TestCertificate(X509Certificate certificate, KeyPair keys) {
  static TestCertificate createAuthority(String subject, Instant expiry) throws Exception {
    return createAuthority(subject, expiry, null);
  }

  /** A null {@code issuer} makes it a root. Any other authority can also be a caller. */
  static TestCertificate createAuthority(String subject, Instant expiry, TestCertificate issuer)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name name = new X500Name(subject);
    var builder =
        new JcaX509v3CertificateBuilder(
            issuer == null
                ? name
                : X500Name.getInstance(issuer.certificate.getSubjectX500Principal().getEncoded()),
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(expiry),
            name,
            keys.getPublic());
    builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
    if (issuer == null) {
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }
    return new TestCertificate(signCertificate(builder, issuer == null ? keys : issuer.keys), keys);
  }

  static Instant getTomorrow() {
    return Instant.now().plus(Duration.ofDays(1));
  }

  TestCertificate issueCaller(String subject, GeneralName... alternativeNames) throws Exception {
    return issueCertificate(
        subject, "EC", getTomorrow(), KeyPurposeId.id_kp_clientAuth, alternativeNames);
  }

  /** Returns a certificate of X.509 version 1, which has no extensions. */
  TestCertificate issueVersion1Caller(String subject) throws Exception {
    KeyPair subjectKeys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var builder =
        new JcaX509v1CertificateBuilder(
            certificate.getSubjectX500Principal(),
            BigInteger.valueOf(System.nanoTime()).abs(),
            Date.from(Instant.EPOCH),
            Date.from(getTomorrow()),
            new X500Principal(subject),
            subjectKeys.getPublic());
    return new TestCertificate(
        new JcaX509CertificateConverter().getCertificate(builder.build(createSigner(keys))),
        subjectKeys);
  }

  static void writeCertificates(Path file, TestCertificate... certificates) throws IOException {
    writePem(file, Arrays.stream(certificates).map(TestCertificate::certificate).toArray());
  }

  TestCertificate issueServer(String keyAlgorithm, Instant expiry) throws Exception {
    return issueCertificate(
        "CN=gateway",
        keyAlgorithm,
        expiry,
        KeyPurposeId.id_kp_serverAuth,
        new GeneralName(GeneralName.iPAddress, "127.0.0.1"));
  }

  void writeCertificate(Path file) throws IOException {
    writePem(file, certificate);
  }

  void writeKey(Path file) throws IOException {
    writePem(file, new JcaPKCS8Generator(keys.getPrivate(), null));
  }

  private TestCertificate issueCertificate(
      String subject,
      String keyAlgorithm,
      Instant expiry,
      KeyPurposeId purpose,
      GeneralName... alternativeNames)
      throws Exception {
    KeyPair subjectKeys = KeyPairGenerator.getInstance(keyAlgorithm).generateKeyPair();
    var builder =
        new JcaX509v3CertificateBuilder(
            certificate,
            BigInteger.valueOf(System.nanoTime()).abs(),
            Date.from(Instant.EPOCH),
            Date.from(expiry),
            new X500Name(subject),
            subjectKeys.getPublic());
    builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
    if (alternativeNames.length > 0) {
      builder.addExtension(
          Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames));
    }
    return new TestCertificate(signCertificate(builder, keys), subjectKeys);
  }

  private static X509Certificate signCertificate(
      JcaX509v3CertificateBuilder builder, KeyPair issuerKeys) throws Exception {
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(createSigner(issuerKeys)));
  }

  private static ContentSigner createSigner(KeyPair issuerKeys) throws Exception {
    return new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate());
  }

  private static void writePem(Path file, Object... objects) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
  }
}
