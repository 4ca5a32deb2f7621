# Bug 1003: new payments were reported as pruned

**Found by** an independent model tester. A standby program, or one whose predecessor's bundles were ordered late, got `PrunedHistoryException` for 20 new payments, and by the docs never made them.

**Cause.** `LookUpResolver` gave that error for every pruned identifier, even to an instruction that was seconds old.

**Fix.** The client records when it assigns an identifier. A correct replica keeps a block for a whole period by its monotonic clock. So if the identifier is younger than 0.9 periods, and more than `f` replicas have pruned it,
another writer had it: the instruction gets a `ConflictException` without a winner's receipt. A client also reads its sequences four times in each period, so it rarely assigns such an identifier.

**Rejected, by reasoning only.**

| Option | Why not |
|---|---|
| Compare the horizon's time with the time of sending | A lying leader, or a clock step, moves the log's time by minutes. With a short period, a saved payment would be made again |
| Count from the first sending | Another process may have sent a prepared token earlier |
| Prove freshness before the first bundle after a pause | It adds a commit to a quiet bank's payments, and also fails for a prepared token |

**What remains.** A retry's age is unknown, so it still gets `PrunedHistoryException`. That is wrong only in its advice, and needs both a client that has missed its refreshes for a period, and a crash or a plan before the conflict is handled.
The same holds for an instruction that has had no result for 0.9 periods.

**Test.** `RetryAdviceTest` follows the advice of each error, and counts the payments. The tester's script held in both modes, before the periodic read was added.

**Cost.** Such a conflict asks every voter. Each writing client makes two calls per quarter period, or per ten minutes. Not measured.
