# Bug 120: a transaction that got AM05 settled when it was sent again

**Found by** an independent model tester, who attacked the fix of bug 19. A `TxId` that was reused 50 minutes into a retention of one hour
got `RJCT AM05`. The same file settled 30 minutes later.

**Cause.** A conflict had no rejection record, so it lasted only as long as the other payment's key.

**Fix.** Every conflict now gets that record. The key is looked up again afterwards, and the answer is 503 if it has meanwhile gone to another payment.

**Test.** `IsoRetryTest.recordsTheRejectionOfEachTransactionWhoseKeyIsInUse`. **Cost.** A file with a conflict waits for one more commit.
