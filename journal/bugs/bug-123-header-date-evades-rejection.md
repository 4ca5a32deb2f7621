# Bug 123: a rejected transaction settled under a header with another date

**Found by** an independent model tester, who attacked the fix of bug 19. A retry's header added `IntrBkSttlmDt` and got `RJCT RC01`. The paused first attempt then settled.

**Cause.** The rejection's id covered the inherited date, which a retry may change.

**Fix.** It covers only the transaction's own date.

**Test.** `IsoRetryTest.neverSettlesARejectedTransactionUnderAHeaderWithAnotherDate`.

**Cost.** After a rejection for the header's date, a correction needs a new key, or the date in the transaction.
