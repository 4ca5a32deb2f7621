# Bug 100: a replica that executed its log again was ready and spare

**Found by** an independent model tester.

**How it showed.** A damaged snapshot made one of four replicas execute from the genesis. It passed `/readyz` and counted as spare, so
another was stopped, and payments waited 55 to 77 s for that execution.

**Cause.** A replica votes only for a block whose state it has reached, but the health checks, the spare count and the governance check ignored execution.

**Fix.** A replica whose execution is over 64 blocks below the certified state reports that as a fault, in the same way as [bug 42](bug-42-hung-disk-ready.md).
It still accepts clients, since receipts and reads of the log need no execution.

**Test.** `HungDiskTest.aReplicaThatExecutesItsLogAgainDoesNotCountAsVoting`.

**After a pause.** The first version also reported a replica that had just resumed and was executing the blocks that it had missed, and
`HungDiskTest.aPauseDuringASyncIsNotAHungDisk` was narrowed to disk faults to let that pass. The test is as strict as before again. A replica that was not lagging before a pause of 8 s
gets 3 s, in which a real lag is not reported either. `.executionThatStillLagsAfterAPauseIsReported` checks that this time ends.

**Cost.** A restarted replica is ready only once it has replayed the blocks since its snapshot.
