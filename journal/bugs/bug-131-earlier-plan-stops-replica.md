# Bug 131: the proof of an earlier plan stopped a replica of the current log

**Found by** an independent model tester. The [fix of bug 102](bug-102-survivor-overrides-plan.md) had caused it; it was never released.

**How it showed.** A second plan gave up the log that a first had resumed. When a replica of the first returned, one of the second exited too, and was told to move its data aside.

**Cause.** Plans had no order, so any valid proof stopped a replica whose log differed.

**Fix.** A log that a plan discards commits nothing afterwards. A replica whose last block is newer than the proof's therefore neither stops nor confirms. A later proof also removes the stored proofs above its certificate.
A sequence number in the plan was rejected: members that restore backups do not know the last one. If clocks misorder the two blocks, a discarded replica keeps running, and stays ignored.

**Test.** `DiskLossTest.theProofOfAnEarlierPlanStopsNoReplicaOfALaterPlansLog`.

**Cost.** None.

**Later.** [Terms](bug-136-new-disk-adopts-discarded-log.md) replaced these proofs. The test still applies.
