# Bug 1119: a second plan from the same backup loses the pruned keys

Open. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1025](bug-1025-plan-on-pruned-log-loses-keys.md). The gateway's table was of the first plan's term, which the second plan discarded as a whole.
The gateway skipped all pruned records, and deleted its previous table. Nothing is paid twice.

**Cause.** The resumed log does not show where that term began, so no row of the table is provably shared.

| Option | Verdict |
|---|---|
| Take the start of the present term | Rejected. It is right for the same backup, but with a later one it would report discarded payments as saved |
| Store the start of each term in the table and its checkpoints | Not built yet |

**Test.** `PrunedKeysTest.keepsThePrunedKeysAfterASecondPlanFromTheSameBackup`, which is expected to fail.
