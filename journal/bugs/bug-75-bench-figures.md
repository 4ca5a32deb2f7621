# Bug 75: `bench` reported wrong figures

**Found by** the project's own journal and docs. It counted 177 depositions where the logs had few, and 5,000/s where the log saved far more. A skewed leader shifted the epochs of `check history`.

**Cause.** One status from a replica that lagged or lied counted as a change of leader. The rate left out receipts of the warm-up's backlog. An epoch began at its leader's timestamp.

**Fix.** A leader needs most of the sampled replicas. The rate counts every receipt after the warm-up. An epoch's start is bounded by the run's own clock.

**Test.** `LeaderHistoryTest` and `RunStatisticsTest.theRateIncludesTheBacklogOfTheWarmUp` failed before the fix. `RunEpochsTest` checks the new bound. The flood that showed the 177 was not repeated.

**Cost.** A deposition is timed up to 0.5 s later.
