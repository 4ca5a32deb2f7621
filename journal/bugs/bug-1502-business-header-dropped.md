# Bug 1502: a message's business header was dropped silently

Fixed. **Found by** an independent model tester, on real processes. A pacs.008 with an `AppHdr` settled, but neither the payee nor the answer had a header.

**Cause.** The reader skipped everything before `Document`. **Fix.** Each payment carries the header as supplementary data is carried, and the answer has one that refers to it. A header that cannot be kept gets 400.
The digest for retries leaves out the header and its envelope, so a payment of release 0.5.0 is still recognised after its message has been pruned.

**Left open.** A signature in the header that covers `Document` cannot be verified by the payee, because the gateway splits a file and removes its layout. **Test.** `IsoBusinessHeaderTest`.
