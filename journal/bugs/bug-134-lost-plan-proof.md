# Bug 134: replaced disks lost a plan's proof

**Found by** an independent model tester, who tried to break the fix of bug 132. After a plan, all other members replaced their disks in turn. A member then returned with the discarded log, and kept running in 5 of 6 runs. Once the others moved to that log, and halted.

**Cause.** A new disk gets the proof while its log is empty. It confirmed the proof without keeping it, so nobody sent it again.

**Fix.** Such a proof waits in memory, up to 256 KiB for each peer, and is compared and stored once the log has its block.

**Test.** `DiskLossTest.aDiscardedLogAlsoStopsAfterEveryOtherDiskHasBeenReplaced` failed before the fix.

**Cost.** One verification for each block timeout, until backfill has reached that block.

**Later.** [Terms](bug-136-new-disk-adopts-discarded-log.md) replaced these proofs. The test still applies.
