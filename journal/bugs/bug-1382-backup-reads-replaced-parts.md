# Bug 1382: a restored backup lacked blocks for good, and reported ready

A remainder of [bug 1250](bug-1250-diverged-copies-mix-index-parts.md). **Found by** an independent model tester, on real processes.

**Symptom.** After a backup, a replica repaired a lost segment and rebuilt its indexes. The backup was then restored. It never backfilled that segment's blocks, and `/readyz` said 200. No wrong entry was served.

**Cause.** A directory wrote no branch marker before it replaced a part that it had archived itself. Its own backup depends on that part too, and read the new positions.

**Fix.** That exception is deleted. One marker used to cover a whole process, which missed a backup between two repairs, so it now covers the replacements until the archiver is next idle.

**Test.** `DivergedArchiveTest.aBackupRebuildsItsIndexesAfterItsOriginalHasReplacedAnArchivedPart` failed before the fix. The tester's script then held.

**Cost.** A backup from before any such replacement replays the whole log when it is restored, and each burst of replacements leaves one small file for good. Not measured.
