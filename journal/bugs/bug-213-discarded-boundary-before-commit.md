# Bug 213: a discarded boundary could displace the plan's

**Found by** an independent model tester, who read the fix of bug 136. It was shown in the simulator, not on real processes.

**How it showed.** A stalled replica fetched a discarded boundary, and then committed the plan's for the same epoch. It crashed on entering the discarded epoch: "the stored accumulator does not give the log root".

**Cause.** The epoch chain keeps the first boundary of each epoch, and the replica entered the next epoch from the chain without comparing that with its log.

**Fix.** It compares them after each boundary and snapshot. If they differ, the process restarts itself with the stored boundaries.

**Test.** `DiscardedLogTest.aReplicaThatFetchesADiscardedBoundaryBeforeItCommitsThePlansRecovers` failed before the fix.

**Cost.** Like any restart during a plan, that ends the plan's cover of this replica.
