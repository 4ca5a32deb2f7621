# Bug 1012: a retry that named the default currency was called another payment

Fixed. **Found by** an independent model tester, on real processes. One attempt omitted `currency`, the other named the default one, and the retry got 409.

**Cause.** The digest covers the encoded instruction, and the two spellings have two encodings.

**Fix.** Before it reports a conflict, the writer compares the digest of the other spelling. The default currency never changes once it is set. Normalising the digest was rejected, because stored digests would no longer match.

**Cost.** One more digest for a conflict. **Test.** `PaymentWriterTest.aRetryMayNameOrOmitTheDefaultCurrency`.
