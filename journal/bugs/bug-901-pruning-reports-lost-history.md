# Bug 901: pruning made a restarted replica report lost history

**Symptom.** In an hour of `soak/run`, the two replicas that restart logged `281 blocks are missing after damage` or similar twelve times, although nothing was damaged.
`backfill is complete` followed within 50 ms, and once after 0.7 s. Meanwhile the replica counted as backfilling, which fails `/readyz`. The soak test does not read the logs, so it had never noticed.

**Cause.** A new horizon is applied to the outcomes first, and to the index only once the store's write lock is free, which can take a sync. In between, the outcomes from the old
horizon to the new one were gone, but still expected. Only a restarted replica expects outcomes up to its opening height, so the others were not affected.

**Fix.** `OutcomeStore` remembers the last horizon that it has applied, and expects nothing below it.

**Test.** `PruningTest.reportsNoMissingOutcomesWhileTheHorizonMoves`.
