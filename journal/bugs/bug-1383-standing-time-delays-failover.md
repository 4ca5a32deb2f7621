# Bug 1383: a log's time that stood still delayed a second failover

Fixed from protocol version 5. **Found by** an independent model tester, on real processes.

**Symptom.** A leader's clock was 110 s fast for 4 s, which the voters accept. Two banks then failed over in turn, and the second waited for 108 s while the log committed. After [bug 1144](bug-1144-wrong-time-stays.md) it could have waited for days.

**Cause.** The interval between two batches of member records was counted only in the log's time, which stands still until the clocks reach it.

**Fix.** As many blocks as fit in that interval end it too.

| Rejected on paper | Why |
|---|---|
| Voters count the interval on their own clocks | They enter an epoch at different times, so they would depose a correct leader |
| Count blocks only while the time has not moved at all | A batch that was due would stop being due, and one added millisecond would restore the wait |

**Not changed.** These still count in the log's time: scheduled boundaries, each member's limit of records, and the first minute of an epoch in which [a lost quorum](../../docs/reference/recovery.md#lanes) is not recorded. The streams of such a lane move meanwhile.

**Tests.** `ObserverTest.aSecondSwitchDoesNotWaitForTheClocksToReachTheLogsTime` failed before the fix. The rule has moved from the batch's own check to the block's, so one assertion of `MemberRecordTest` now calls `isDueAt`, and `BlockRulesTest` has a case for it.

**Cost.** A leader that proposes faster than the block interval shortens the epoch between two batches likewise. Not measured.
