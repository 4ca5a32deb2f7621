# Bug 1044: a listed caller issued another caller's certificate

Fixed. **Found by** an independent model tester, on real processes. With callers' own certificates of X.509 version 1 in `--tls-client-ca`, the `monitor` caller signed a certificate with the `pay` caller's subject, and paid.

**Cause.** Every listed certificate was a trust anchor, and the JDK lets an anchor of version 1 issue certificates.

**Fix.** Only a certificate with `CA:TRUE` anchors a chain. Any other listed one admits only itself.

**The same mistake.** `openssl req -x509` marks a self-signed certificate `CA:TRUE`, so the commonest "own certificate" was an authority too. Treating a certificate that
`--roles` names as a mere caller was rejected: removing its name, which is how a caller is revoked, would make it an authority again. The gateway now refuses that combination.

A second independent model tester found that an unlisted certificate with `CA:TRUE` still served as an intermediate. A caller with such a certificate is now refused, so that the mistake shows at its first use,
and so is a chain through a name that has a role. Once that name is removed, the certificate is an intermediate authority like any other, until it expires.

**Cost.** A root of version 1, and a caller's own certificate with `CA:TRUE`, must be issued again.

**Tests.** `TlsTest.aListedCallerCannotIssueAnotherCallersCertificate`, `.refusesCallersWhileTheRolesNameAnAuthority`, `.aCallerIsNeverAnIntermediateAuthority`.
