# Bug 126: a rejected transaction settled under a header with another name for its payer

**Found by** an independent model tester, who attacked the fix of bug 123. `DbtrAgt` had a BIC and a `MmbId`, and the transaction got `RJCT DT01`.
It settled later under a header whose `InstgAgt` had only the BIC.

**Cause.** The rejection's id covered inherited agents. The fix of bug 123 had removed only the inherited date.

**Fix.** The id depends on the transaction alone. Accounts were no alternative, because they depend on the participants file.

**Test.** `IsoRetryTest.neverSettlesARejectedTransactionUnderAHeaderWithAnotherNameOfAnAgent`.

**Cost.** After a rejection for a header's agent, a correction needs a new key, or must change the transaction's own payer or payee.
