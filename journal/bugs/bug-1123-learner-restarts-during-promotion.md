# Bug 1123: a formatted learner that restarted during its promotion completed no quorum

Fixed. **Found by** an independent model tester. The fix of bug 1026 introduced it, and no release had it.

**Symptom.** One member of four was down. A new learner was killed just after it had requested its promotion, and restarted on its intact disk. Four of five voters ran, and the log stayed stopped.

**Cause.** A formatted disk is unconfirmed until it recovers in tier 2, and only the process that had requested the promotion recognised its nonce.

**Fix.** That of [bug 1054](bug-1054-restarted-standby-untrusted.md): a boundary that promotes an earlier process of the directory confirms the disk.

**Test.** `LearnerTest.aBareQuorumResumesWithALearnerThatHasRestartedDuringItsPromotion`, which was written after the fix. The tester's script held on real processes, in one run.

**Cost.** None beyond that of bug 1054.
