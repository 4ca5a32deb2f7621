# Bug 1120: a gateway that started a retention period after a plan reported lost keys

Fixed. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1025](bug-1025-plan-on-pruned-log-loses-keys.md). The kept keys were still answered, but new undated keys got 410. Nothing was paid twice.

**Cause.** Once the horizon is above the end of the term, only the records up to the last kept row were provably the table's own. A later record without a row, such as a checkpoint's digest, looked like another gateway's payment.

**Fix.** Another gateway would have ordered a [start record](bug-1118-two-killed-gateways-lose-keys.md), which the stream's counter shows. Storing the index of each record without a key was rejected, because a cutoff also deletes rows.
The same rule keeps a killed writer's signed keys across a plan. The backup must be from after the upgrade from 0.4.0.

**Tests.** `PrunedKeysTest.keepsThePrunedKeysIfItStartsAPeriodAfterAPlan` and `.aPlanDoesNotVoidTheSignedKeysOfAWriterThatItKeeps`.
