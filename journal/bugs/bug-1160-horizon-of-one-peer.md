# Bug 1160: one lying peer made a replica skip history that the others kept

Fixed. **Found by** a review of the documented limits.

**Symptom.** After the log's time had jumped ahead, a new disk whose backfill stalled took the horizon of the only peer that had pruned, at height 336. It then reported a whole history.

**Cause.** A horizon's proof shows only that the log's time has passed the period. Correct replicas also wait for their own run time, which `HorizonFetcher` could not see.

**Fix.** More than `f` peers must report a horizon that is at least as high. Alternatively a quorum lacks all the skipped blocks, and no peer claims one of them.

| Option | Verdict |
|---|---|
| Require the period by the replica's own wall clock | Rejected on paper: the log's time follows the replicas' clocks, so its own is usually ahead too |
| Only the rule of more than `f` peers | Rejected on paper: after the import of a single archive, only one replica has a horizon |

**Test.** `RetentionTest.aNewDiskSkipsNothingThatOnlyOnePeerHasPruned` failed before the fix. `recovered_archive_has_invalid_horizon.py`, which needs the second rule, holds; it was adapted to pass `--give-up-from-index 0`.

**Cost.** A round may ask each peer twice; not measured. A replica waits while too few peers answer.
