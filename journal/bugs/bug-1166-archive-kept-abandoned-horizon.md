# Bug 1166: an archive kept the horizon of an abandoned log

Fixed. **Found by** an independent model tester by reading, and then by another on real processes, where the archive could be neither imported nor audited.

**Symptom.** After the restore of a backup from before a horizon, the archive's segments were those of the restored log, and its highest horizon that of the abandoned one. Audits and imports start at the highest.

**Fix.** The archiver sets horizons above its own aside when it does so with foreign segments, which is at its first new segment. Until then the archive can still be imported whole.

**Test.** `PruningTest.aRestoredDirectorySetsTheHigherHorizonOfItsArchiveAside` failed before the fix. `restored_backup_leaves_abandoned_horizon.py` holds unchanged.

**Cost.** One more listing of the archive after each start.
