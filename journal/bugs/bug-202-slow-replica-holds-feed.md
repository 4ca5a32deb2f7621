# Bug 202: a slow replica held a feed back without bound

**Found by** an independent model tester. A proxy answered each read after 70% of its deadline, and the feed had 29 of 354 payments 30 s after the last.

**Cause.** A feed reads the time and outcomes of one block after another. Each read had its own timeout, and nothing measured their rate. Statements and the feed of all entries had the same mistake.

**Fix.** `FeedLagMonitor` compares the time of the reads with the log time that they cover, and leaves the replica once the excess is one timeout. It does not count the wait for a recent block's execution. Concurrent reads were rejected on paper: sixteen at once would still be slower than the log.

**Regression.** The first limit was half of the log time. A tester's feed then left a replica at 60 ms, on which it gained, for ones at 140 ms, and fell behind. The limit is now 90%.

**Test.** `aFeedStaysWithAReplicaOnWhichItGainsOnTheLog` failed with the first limit. `CallCompletionTest.aFeedLeavesAReplicaThatDelaysTheReadsOfEachBlock` failed before the fix.

**Cost.** A feed that gains under 10% on the log changes its replica, perhaps for a slower one. No read is cancelled.
