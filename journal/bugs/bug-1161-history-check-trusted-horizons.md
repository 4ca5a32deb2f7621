# Bug 1161: `check history` trusted the highest horizon, and retried every failure

Fixed. **Found by** a review of changed tests.

**Symptom.** One replica that pruned too early made the checker skip those entries in all logs, and pass. On a pruned log, a missing entry or a failed read counted only if it occurred eight times in a row.

**Fix.** The checker verifies each honest replica's horizon, and an invalid one violates P1. It compares the entries below the highest horizon among the logs that still have them, and with the receipts.
It repeats the merge only if every finding is of a log that lacks an entry and whose horizon has moved during that merge.

**Tests.** `HistoryCheckerTest.comparesEntriesThatOnlySomeReplicasHavePruned` and `repeatsAFailedReadOnlyIfThatReplicaHasPrunedMeanwhile` failed before the fix. `detectsAHorizonWithoutAValidProof` needs the new interface.

**Limit.** Below the highest horizon it does not count copies, since correct replicas prune at different times. A horizon is checked against the log's time only.
