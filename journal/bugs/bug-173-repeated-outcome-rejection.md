# Bug 173: a repeated AM04 did not start the retention again

**Found by** an independent model tester. With a retention of one hour, one file got `RJCT AM04` after 0 and 55 minutes, and `ACSC` after 85.

**Cause.** The fix of [bug 127](bug-127-inherited-rejection-not-final.md) covered the gateway's own rejections. One by the ledger lasted only as long as its payment's key.

**Fix.** A retry of a payment that did not settle also orders a rejection record.

**Test.** `IsoRetryTest.recordsARejectedOutcomeWhenItIsRepeated`. **Cost.** Such a retry adds a record, and waits for its commit.
