package org.zinnia.tierlog.gateway.access;

import java.nio.file.Path;

/**
 * The PEM files with which both listeners serve TLS and authenticate callers.
 *
 * @param clientAuthority the certificates that may have issued a caller's certificate
 */
public record TlsFiles(Path certificateChain, Path privateKey, Path clientAuthority) {}
