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

## The check for a discarded log

Once a cluster has had a recovery plan, each start and each new term read every plan's boundary block and every span's last block on the protocol thread.
If one was in a failed archive, `HistoryUnavailableException` stopped the replica.

**Fix.** `OwnLogCheck` checks local blocks at once, and archived ones on a read thread, every 5 s while the archive fails. The replica votes meanwhile: the block
that its votes extend is checked from memory. If damage has cut the end off its log, it restores nothing until the blocks from there on are checked.

**Tests.** `LostBlockTest.followsASecondPlanWithoutReadingTheArchiveOnTheProtocolThread`, and `DiscardedLogTest.anArchivedDiscardedBlockStopsAReplicaOnceItsArchiveIsBack`.

**Cost.** A discarded block below a valid end of the log, as from a wrongly restored segment, stops the replica only once its archive answers.

`StoredLoad` and `BatchReceiver.restoreBatch` also read without `FastReads`, but only the newest 64 blocks and uncommitted batches, when a replica restores its state.
