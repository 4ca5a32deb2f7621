# Bug 1252: with segments of the default size, the archiver never waited for a snapshot

Fixed. **Found by** an independent model tester by reading, as a suspicion about fast backfills.

**Symptom.** The store released a segment without asking for a snapshot. After a crash with the archive down, execution would then wait for it.

**Cause.** 1 GiB of later segments counted as proof that execution was stuck. That is a single default segment, which a backfill can write in 8 s, whereas snapshots are up to 512 blocks apart.

**Fix.** The 1 GiB counts from the first refusal, which also requests the snapshot.

**Test.** `ArchiveOutageTest.requestsASnapshotBeforeItReleasesASegmentOfTheDefaultSize` failed before the fix, and `releasesSegmentsWhileExecutionIsStuck` checks the bound. It was not run on real processes.

**Cost.** Up to one more snapshot for each archived segment, and 1 GiB of local disk for each start while execution is stuck. Not measured.
