# Bug 260: a receipt took the outcome of another log's instruction

**Closed in 0.4.0,** which never runs beside replicas of 0.2.0, so every plan starts a term. The expected failure is gone. What an earlier plan of 0.2.0 has left behind is now [bug 1140](bug-1140-clients-mix-logs-without-terms.md), which supersedes the last paragraphs here.

**Found by** a model developer, who looked for the mistake of bug 221 elsewhere.

**How it showed.** A plan dropped a settled payment, and a payment without funds took its index. The latter's receipt, with the outcome fields of the former's, passed `verify` as `settled`.
`proveOutcome` likewise gave a dropped payment the outcome of the instruction that had replaced it.

**Cause.** Only the index ties an outcome proof to an instruction proof, and a plan reuses indexes.

**Fix.** Certificates of different terms in one receipt must all be of the log of its boundaries. That depends on the file alone. The TypeScript verifier has the same [rule](../../docs/reference/formats.md#receipt-file).

**Tests.** `DiscardedReceiptTest`, and a case in `receipt.test.ts` with the two receipts of the real run.

**Cost.** None. Verifiers of earlier releases still accept such a file, and so do all after a plan of release 0.2.0, whose certificates name no term. `aFileWithTheOutcomeOfAnotherLogOfTheSameTermIsInvalid` is expected to fail.

**No fix is possible for such a file.** A genuine receipt of 0.2.0 also has two certificates of one term, and no proof that one extends the other. A verifier that refused the mixed file would refuse released receipts too.
