# Bug 1350: after two restores, a plain restart rebuilt all indexes

Fixed; no release has it. **Found by** an independent model tester of the fix of [bug 1250](bug-1250-diverged-copies-mix-index-parts.md), on real processes.

**Symptom.** A backup without archived parts was restored twice. The next orderly restart replayed the whole log, and blamed another copy of the directory. Nothing was lost.

**Cause.** A directory without archived parts never learnt the markers that its archive already had. Once it had archived a part, they looked new.

**Fix.** The archiver adopts them before it moves the first part. Doing that in the check of the files was rejected on paper, since that would then wait for an archive which it does not need.

**Test.** `DivergedArchiveTest.aCopyWithoutArchivedPartsRebuildsNothingForAnEarlierMarker` failed before the fix.

**Cost.** A few more listings of the archive, before its first part. Not measured.
