# Bug 1385: pruning hid that a plan had discarded a cursor

**Found by** an independent model tester, by reading. It was reproduced against fake replicas, and not on real processes.

**Symptom.** A follower was open while a plan gave up its last entries, and the resumed log was then pruned beyond its cursor. It failed with `PrunedHistoryException`, whose cursor is of the new term. A consumer that went on there never undid the discarded entries.

**Cause.** An open reader compared its cursor with the plan only when it had a page. So did every reader of a batch cursor, whose position only the page shows.

**Fix.** A pruned cursor of an earlier term is first checked against the plan, in followers, feeds and reads of events. A batch's position is then taken to be the horizon, which is the most that it can be.

**Tests.** `DiscardedCursorTest.anOpenFollowerReportsAPlanBeforeItReportsPruning` failed before the fix. The rule for batches has a test of its own, but not through a feed.

**Cost.** A pruned batch cursor that the plan had kept may be reported as discarded first. Its consumer has nothing to undo, and the restart cursor then fails as pruned.
