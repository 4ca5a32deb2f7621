# Bug 200: an audit confirmed the end of a discarded log

**Found by** reading, from an independent model tester's lead. It was not shown on real processes.

**Cause.** `audit --replica` compared only the height of its last block with the cluster's. A replica on a log that a recovery plan had discarded has valid certificates, so it passed with `end_confirmed` while its log was the longer one.

**Fix.** The source must contain the very checkpoint that the cluster has proven to be fresh. A state file above that checkpoint fails too.

**Test.** `AuditTest.passesOnlyIfTheSourceContainsTheRequiredCheckpoint` failed with the comparison of heights.

**Cost.** None.
