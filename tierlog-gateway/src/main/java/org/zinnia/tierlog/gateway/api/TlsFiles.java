package org.zinnia.tierlog.gateway.api;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;

/**
 * The PEM files with which both listeners serve TLS and authenticate callers.
 *
 * @param clientAuthority the certificates that may have issued a caller's certificate
 */
public record TlsFiles(Path certificateChain, Path privateKey, Path clientAuthority) {
  /** Throws {@link IllegalArgumentException}, naming the file, if one is missing or malformed. */
  public SslContextBuilder createContextBuilder() {
    return SslContextBuilder.forServer(certificateChain.toFile(), privateKey.toFile())
        .trustManager(clientAuthority.toFile())
        .clientAuth(ClientAuth.REQUIRE);
  }
}
