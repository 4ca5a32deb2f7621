# Bug 117: the log halted when its quorum needed a slow disk

**The remaining latency is a limit** since 0.4.0. `HungDiskTest.aQuorumThatNeedsASlowDiskSavesOnlyAfterItsSyncs` replaces the expected failure.

**Found by** an independent model tester.

**How it showed.** Each sync of one of four replicas took 1.5 or 3 s. It was ready and spare, so another was stopped. No block committed in 90 s and 27 rounds.

**Cause.** A view's first commit takes several syncs in series, and a round lasts eight timeouts at most. The slow replica complained about
leaders that were only waiting for its own vote, and so completed each complaint certificate.

**Fix.** `DiskMonitor` keeps the median of the last five syncs. If four such syncs reach the base timeout, the validator postpones its complaints by twelve,
in both tiers. A quorum that does not need its votes does not need its complaint, and replaces leaders as fast as before.

That alone was not enough. On real processes the tester's script then held at 1.5 s. At 3 s, 85 blocks committed in one round, but a new client's `submit` did not finish in 90 s.
So a replica whose median is 1 s also fails `/readyz` and is not spare. It still votes, leads, serves and confirms governance records. `GetStatus` has the new field `disk_slow`.

**Rejected, without an attempt.** A higher cap on the grace period: it grows by one timeout a round, so the log would first halt for minutes. A lower limit for
a hung disk: it would depose leaders that work, and a crash of another replica would still halt the log.

**Tests.** `HungDiskTest.aDiskIsReportedAsSlowWhileItsSyncsTakeASecond`, `ClusterStatusTest.replicasWithSlowDisksCountTowardTheQuorumButAreNotSpare` and
`HungDiskTest.aQuorumThatNeedsASlowDiskOrdersInstructionsInOneView`. In 120 s of virtual time after the stop, at about one instruction a second:

| Sync | Before: instructions, rounds of tier 2 | After |
|---|---|---|
| 250 ms | 124, 38 | 121, 0 |
| 1.5 s | 0, 30 | 104, 0 |
| 3 s | 0, 29 | 103, 0 |
| 6 s | 0, 29 | 64, 0 |

**The new client.** Its 90 s went into proving freshness. A commit took longer than an attempt, each attempt drew a new nonce, and an abandoned nonce made the next one wait.
Attempts now share one nonce, and a replica answers a retry from the round that the abandoned call had joined. On four real processes with 3 s syncs, two `submit` commands
took 65 s and over 90 s before, and 42 and 39 s after. `FreshnessProverTest.aRetryGetsTheCommitThatItsEarlierCallHasStarted` and
`ReadTest.attemptsOfOneRefreshShareANonceThatNoOtherRefreshHas` fail without this. It helps only a retry that returns to the same replica.

**What cannot be fixed.** A vote must be durable before it is sent, and a commit needs two in series, the second on the certificate of the first. If the quorum needs a disk with 3 s syncs,
one tier alone thus takes over 5 s. `HungDiskTest.aQuorumThatNeedsASlowDiskMeetsTheTimeBound` is expected to fail.

**Cost.** If a complaint certificate needs the slow replica, a lying leader stays twelve of its syncs longer, and a silent one a timeout longer for each failed round.
