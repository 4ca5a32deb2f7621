# Bug 110: after a backward clock step, a replica without a quorum was ready

**Found by** an independent model tester, from a reviewer model's lead.

**How it showed.** Three of four replicas were killed. When the fourth's clock was set back by 90 s, its `/readyz` passed again, 40 s after its last commit.

**Cause.** `HealthChecks.checkService` took the age of the last commit as the difference of two wall clock readings.

**Fix.** Both readings come from the host's monotonic clock.

**Test.** `LogTimeTest.aBackwardStepDoesNotChangeTheAgeOfTheLastCommit`.

**Cost.** None.
