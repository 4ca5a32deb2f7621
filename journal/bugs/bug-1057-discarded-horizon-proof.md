# Bug 1057: a log that was resumed from its archive kept an invalid horizon

**Found by** an independent model tester. The archive had the horizon, but not the block that proves its expiry. After the plan no replica or client accepted that proof, for a whole retention period.

**Cause.** Nothing renewed the proof of the current horizon.

**Fix.** The `Pruner` replaces an expiry of another log by the latest certificate, once that verifies. The archiver then copies the horizon's files again.

**Test.** `RetentionTest.aHorizonGetsANewProofIfAPlanHasDiscardedItsExpiry`. With the class's period of 16 s it showed nothing, since the next horizon came during the plan's wait.

**Cost.** None known. Not measured.
