# Bug 1119: a second plan from the same backup lost the pruned keys

Fixed. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1025](bug-1025-plan-on-pruned-log-loses-keys.md). The gateway's table was of the first plan's term, which the second plan discarded as a whole.
The gateway skipped all pruned records, and deleted its previous table. Nothing was paid twice.

**Cause.** The resumed log does not show where that term began, so no row of the table was provably shared.

**Fix.** The table has each writer's [start record](bug-1118-two-killed-gateways-lose-keys.md), which names its term. `TruncatedTable` takes the last one that the resumed log has kept. That writer's records are shared up to the next start in either log.

Taking the start of the present term was rejected. It is right for the same backup, but with a later one it would report discarded payments as saved.

**What remains.** The backup must hold a start record, so it must be from after the upgrade from 0.4.0.

**Tests.** `PrunedKeysTest.keepsThePrunedKeysAfterASecondPlanFromTheSameBackup`, and for the later backup `.aDiscardedTermDoesNotStandForTheRecordsOfALaterBackup`.
