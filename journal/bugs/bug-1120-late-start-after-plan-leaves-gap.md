# Bug 1120: a gateway that starts a retention period after a plan reports lost keys

Open. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1025](bug-1025-plan-on-pruned-log-loses-keys.md). The kept keys are still answered, but new undated keys get 410. Nothing is paid twice.

**Cause.** Once the horizon is above the end of the term, only the records up to the last kept row are provably the table's own. A later record without a key, such as a checkpoint's digest, looks like another gateway's payment.
No fix has been tried. Storing the index of each stream's records without a key would tell them apart.

**Test.** `PrunedKeysTest.keepsThePrunedKeysIfItStartsAPeriodAfterAPlan`, which is expected to fail.
