# Bug 200: an audit confirmed the end of a discarded log

**Found by** reading, from an independent model tester's lead.

**Cause.** `audit --replica` compared only the height of its last block with the cluster's. A replica on a log that a recovery plan had discarded has valid certificates, so it passed with `end_confirmed` while its log was the longer one.

**Fix.** The source must contain the very checkpoint that the cluster has proven to be fresh. A state file above that checkpoint fails too.

**First fix, incomplete.** A tester then had 10 of 36 audits pass, without a confirmed end, where the discarded blocks rotated a key. The audit had taken that boundary, so nothing of the resumed log verified, and it took any such failure for a stopped log. It now refuses if more than `f` replicas say that the log commits.

**Test.** `AuditEndTest` failed before the second fix. `AuditTest.passesOnlyIfTheSourceContainsTheRequiredCheckpoint` failed with the comparison of heights.

**Cost.** None.
