# Bug 339: a gateway neither checked nor reloaded its certificate

**Fixed in 0.4.0.** Found by an independent model tester: a gateway with an expired certificate became the writer and logged `ready`.

**Fix.** Files are checked when they are loaded, and compared with their last content each second. Validity is computed at each readiness check, and the election neither keeps nor makes such a gateway the writer.
Tests: `TlsTest`, and `WriterElectionTest.replacesAWriterThatNoCallerCanUseWhichTakesOverOnlyWhenOneCan`.

- A handshake in memory checks the key, without code for each algorithm. It was expected to check the extended key usage too, but the JDK skips that for a certificate that it trusts directly.
- Each change builds a new TLS context, which also ends session resumption. Open connections keep their handshake, so each caller's chain is verified again once a second.
- The certificate, the authorities and the roles reload separately. Otherwise a half-finished renewal would block a revocation.
- An invalid file leaves its previous content in effect. Denying everyone would turn each typo or non-atomic write into an outage of payments. The price is that a revocation with a typo does not happen, which a warning and a metric show.
- gRPC now uses the JDK's TLS like HTTP, so that one check covers both. Its speed against BoringSSL was not measured.
