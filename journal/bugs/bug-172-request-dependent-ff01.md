# Bug 172: a transaction got FF01 and then settled

**Found by** an independent model tester. With `expires_at=0001-01-01T00:00:00Z` a transaction got `RJCT FF01`. The same file with another expiry settled.

**Cause.** `FF01` has no rejection record, because it should depend on the transaction alone. But every `IllegalArgumentException` became `FF01`: also for a negative expiry, and for a
message that exceeded an instruction only with its group header.

**Fix.** Only checks of the transaction itself give `FF01`; for sizes, see [bug 178](bug-178-layout-dependent-ff01.md). An expiry before 1970 counts as 1970, so the ledger rejects the payment like any other late one.

**Test.** `IsoRetryTest.repeatsTheStatusOfARequestThatExpiredBefore1970`.

**Cost.** Such a payment uses up its key.
