# Bug 108: an archive outage stopped a replica at the end of its backfill

**Found by** an independent model tester, on real replicas.

**How it showed.** With its archive unmounted, a replica exited when execution of the backfilled blocks reached its snapshot, whose record was archived.

**Cause.** Any exception of execution was fatal, including an unreadable archive.

**Fix.** Execution drops its state, which may be that of half a block, and starts again from the stored one after 16 further calls. That holds for
the latest blocks too, which a lagging replica may have to read from the archive.

**Failed attempt.** The first version stored the certified state before it retried, and that write read the snapshot's block from the same archive.

**Test.** `LostBlockTest.executionWaitsForAnArchiveThatIsDown`.

**Cost.** During an outage, each retry restores a state and may repeat up to 512 blocks. Not measured.
