# Bug 136: a new disk can adopt a discarded log

**Found by** an independent model tester, who tried to break the fix of bug 134. After a recovery plan, one of four members started on an empty disk. Two others paused for 2 to 3 s during its catch-up, and the fourth started on the discarded log. In 6 attempts, the new replica installed the discarded snapshot twice, and crashed four times. The paused replicas kept their log, and no wrong answer was shown.

**Cause**, from reading `PlanFence`. A proof that the log is too short to be compared with fences nobody. It is also dropped if its block is in a snapshot's gap and the tip is older than the proof, and no peer sends it again.

**Open.** No fix has been tried. The next step is to verify such a proof and fence by it at once, and to keep it until its block is available.

**Test.** `DiskLossTest.aNewDiskThatIsCatchingUpTakesNoBlockOfADiscardedLog` is expected to fail.
