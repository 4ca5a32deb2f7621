package org.zinnia.tierlog.server.config;

import java.io.IOException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.zinnia.tierlog.protocol.cluster.Member;

/**
 * What founders and signers check of a new TLS certificate. Replicas only compare its bytes, so a
 * malformed one stops no node but its owner's.
 */
public final class CertificateCheck {
  private CertificateCheck() {}

  public static void checkCertificate(Member member) {
    try {
      var _ = new X509CertificateHolder(member.tlsCertificate().toArray());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "member %s has an invalid TLS certificate".formatted(member.name()), e);
    }
  }
}
