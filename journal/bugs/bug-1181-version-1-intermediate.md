# Bug 1181: a caller's version 1 certificate acted as an intermediate authority

Fixed. **Found by** an independent model tester, on real processes. It is a remainder of bug 1044. A caller whose certificate had X.509 version 1 and the root's own subject issued itself the `pay` caller's name, and paid.

**Cause.** The JDK accepts such a certificate as an issuer. The gateway required `CA:TRUE` of anchors, but not of the certificates between an anchor and the caller's.

**Fix.** The path is validated from the caller's certificate and only those others that have `CA:TRUE`.

**Test.** `TlsTest.aVersion1CertificateWithItsAuthoritysSubjectIssuesNone`.
