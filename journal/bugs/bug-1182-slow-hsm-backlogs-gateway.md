# Bug 1182: an HSM that was slower than the linger period stopped a gateway's payments

Fixed. **Found by** an independent model tester, on real processes. At 100 ms a signature and 50 payments/s, 2,784 of 3,000 payments got 504.

**Cause.** The writer sealed a bundle in each linger period, whether or not the last one was signed. The queue on the event loop grew without bound, and receipts and the probe waited behind it.

**Fix.** The writer seals no bundle below 256 KiB while the event loop has not passed the last one. A limit on unanswered bundles was rejected, since the right number depends on the log's latency.

The same load then had a median latency of 0.3 to 0.5 s, in one run.

**What remains.** Signing still holds the event loop, so each read can wait for a signature.

**Cost.** A payment can wait one more linger period while the event loop is busy, which was not measured.

**Test.** `PaymentWriterTest.collectsOneBundleWhileAnEarlierOneWaitsForItsSignature`.
