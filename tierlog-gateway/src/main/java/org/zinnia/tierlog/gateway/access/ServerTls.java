package org.zinnia.tierlog.gateway.access;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.zinnia.tierlog.protocol.Checks;

/** The TLS of both listeners, which follows its files. Thread-safe. */
public final class ServerTls {
  /** A connection or a resumed session outlives the certificates of its handshake. */
  private static final Duration VERIFICATION_LIFETIME = Duration.ofSeconds(1);

  private static final int MAX_CACHED_CHAINS = 4096;

  private record LoadedContext(
      ServerCertificate certificate,
      ClientAuthorities authorities,
      List<CallerNames.Name> authorityNames,
      JdkSslContext context) {}

  private final ReloadedFiles<ServerCertificate> certificate;
  private final ReloadedFiles<ClientAuthorities> authorities;
  private final LoadingCache<List<X509Certificate>, Identity> identities =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_CHAINS)
          .expireAfterWrite(VERIFICATION_LIFETIME)
          .build(CacheLoader.from(this::verifyChain));
  private volatile LoadedContext loaded;

  ServerTls(TlsFiles files) throws IOException {
    certificate =
        new ReloadedFiles<>(
            "--tls-cert",
            List.of(files.certificateChain(), files.privateKey()),
            () -> ServerCertificate.readFiles(files));
    authorities =
        new ReloadedFiles<>(
            "--tls-client-ca",
            List.of(files.clientAuthority()),
            () -> ClientAuthorities.readFile(files.clientAuthority()));
    loaded = createContext(certificate.getValue(), authorities.getValue());
  }

  /** Returns the context for a new connection. */
  public JdkSslContext getContext() {
    return loaded.context();
  }

  /** Returns when the first certificate of the gateway's chain expires. */
  public Instant getCertificateExpiry() {
    return loaded.certificate().getExpiry();
  }

  /** Returns when the last of the callers' authorities expires. */
  public Instant getAuthorityExpiry() {
    return loaded.authorities().getExpiry();
  }

  Optional<String> findFailure() {
    return loaded.certificate().findFailure().or(loaded.authorities()::findFailure);
  }

  Optional<String> findAuthorityReloadFailure() {
    return authorities.findRepeatedFailure();
  }

  /** Returns the names of the certificates that may issue callers' certificates. */
  List<CallerNames.Name> listAuthorityNames() {
    return loaded.authorityNames();
  }

  boolean hasReloadFailed() {
    return certificate.hasFailed() || authorities.hasFailed();
  }

  void reloadFiles() throws SSLException {
    certificate.reloadIfChanged();
    authorities.reloadIfChanged();
    if (!loaded.certificate().equals(certificate.getValue())
        || !loaded.authorities().equals(authorities.getValue())) {
      loaded = createContext(certificate.getValue(), authorities.getValue());
    }
  }

  Identity identifyCaller(SSLSession session) {
    try {
      return identities.getUnchecked(
          Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList());
    } catch (SSLPeerUnverifiedException _) {
      return new Identity.Unknown("the caller has no certificate");
    }
  }

  private Identity verifyChain(List<X509Certificate> chain) {
    try {
      loaded.authorities().verifyChain(chain);
      List<CallerNames.Name> names = CallerNames.listNames(chain.getFirst());
      Checks.checkArgument(!names.isEmpty(), "it has no subject, DNS name or URI");
      Checks.checkArgument(
          !ClientAuthorities.isAuthority(chain.getFirst()),
          "it has CA:TRUE, and so can issue any caller's name; expected CA:FALSE");
      return new Identity.Known(names, listIssuerNames(chain.subList(1, chain.size())), null);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      return new Identity.Unknown(
          "the certificate \"%s\" is not accepted: %s"
              .formatted(
                  chain.getFirst().getSubjectX500Principal(),
                  Throwables.getRootCause(e).getMessage()));
    }
  }

  private static List<CallerNames.Name> listIssuerNames(List<X509Certificate> issuers) {
    List<CallerNames.Name> names = new ArrayList<>();
    for (X509Certificate issuer : issuers) {
      try {
        names.addAll(CallerNames.listNames(issuer));
      } catch (CertificateParsingException | IllegalArgumentException _) {
        // No caller can connect with a certificate whose names are malformed.
      }
    }
    return List.copyOf(names);
  }

  private static LoadedContext createContext(
      ServerCertificate certificate, ClientAuthorities authorities) throws SSLException {
    SslContext context =
        certificate
            .createContextBuilder()
            .trustManager(authorities.certificates())
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    return new LoadedContext(
        certificate,
        authorities,
        listIssuerNames(authorities.listIssuers()),
        (JdkSslContext) context);
  }
}
