# Bug 172: a transaction got FF01 and then settled

**Found by** an independent model tester. With `expires_at=0001-01-01T00:00:00Z` a transaction got `RJCT FF01`. The same file with another expiry settled.

**Cause.** `FF01` has no rejection record, because it should depend on the transaction alone. But every `IllegalArgumentException` became `FF01`: also for a negative expiry, and for a
message that exceeded an instruction only with its group header.

**Fix.** Only checks of the transaction itself give `FF01`, including a size limit that leaves room for any header. An expiry before 1970 counts as 1970, so the ledger rejects the payment like any other late one.

**Tests.** `IsoRetryTest.repeatsTheStatusOfARequestThatExpiredBefore1970` and `.repeatsTheStatusOfALargeTransactionUnderAShorterHeader`.

**Cost.** A transaction that grows to between 768 KiB and 1 MiB in UTF-8 is now rejected.
