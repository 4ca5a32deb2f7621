# Bug 1691: a settled payment's retry got AM05 after a change of the directory

Fixed. **Found by** an independent model tester, on real processes. A retry had to have the stored agents with their aliases, or else the stored accounts. One whose group header added a `MmbId` beside the same BIC failed both tests once the payee had chosen another account.

**Fix.** The comparison uses the name that the directory lists. A header that replaces a BIC by a `MmbId` is still compared by its accounts. **Test.** `IsoRetryTest`.
