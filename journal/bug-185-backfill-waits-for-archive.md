# Bug 185: backfill waited for the archive on the protocol thread

**Found by** the project's own journal, from the code.

**How it showed.** In the simulator, restoring one damaged block of an archived segment read the archive inside a protocol step. A server would not
vote meanwhile: for 10 s if the archive hangs, and again at every read if it is only slow.

**Cause.** Backfill reads the block below a missing range, and the intact records of damaged blocks, from its own store, which hides the tier that they are in.

**Fix.** Those reads run under `FastReads`, which refuses an archive read and a search for damage. `DeferredReads` then repeats the read on a read
thread, and backfill repeats its step once the result is there. Local reads stay inline.

**Rejected on paper.** Moving all of backfill to its own thread would give the log a second appender.

**Test.** `LostBlockTest.restoresArchivedBlocksWithoutReadingThemOnTheProtocolThread`. `RepairCluster` refuses such a read in every test that uses it.

**Cost.** Each such read waits for a poll, at intervals of 2 ms. Not measured.

**Still open.** Once a cluster has had a recovery plan, `DiscardedLogFilter.checkOwnLog` runs on the protocol thread after each start and at each new term. It reads
each plan's boundary block and each span's last block without `FastReads`, and those may be archived.
`LostBlockTest.followsASecondPlanWithoutReadingTheArchiveOnTheProtocolThread` shows it, and is expected to fail. In a copy of that test with a failing archive,
`HistoryUnavailableException` escaped from `Replica.poll`. Neither was run on real servers, and no fix was attempted.

`StoredLoad` and `BatchReceiver.restoreBatch` also read without `FastReads`, but only the newest 64 blocks and uncommitted batches, when a replica restores its state.
