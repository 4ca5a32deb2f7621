# Bug 140: a restored file-by-file backup exited at every start

**Found by** an independent model tester, on real replicas, while attacking the fix of [bug 30](bug-30-repair-deleted-state.md), which caused it.

**How it showed.** A backup copied the outcomes before an execution snapshot was stored, and `snapshot` after. Restored, it failed with "height 370 needs
the outcomes of 3 non-empty blocks, but 1 are recorded".

**Cause.** Opening took the number of outcomes from their new checkpoint, and assumed that the snapshot was no later.

**Fix.** The later of the two counts, and every leaf is then verified, so the absent ones are restored like damaged ones. No other approach was tried.

**Test.** `DamageTest.opensABackupWhoseSnapshotIsLaterThanItsOutcomes`.

**Cost.** That opening reads all outcomes of the span.
