# Bug 1230: a plan could not be submitted again once its term had begun

**Fixed. Found by** a review, while fixing bug 1176. It was not run on real processes.

**Symptom.** In a plan's term, a replica needs the plan to vote, and a restart forgets it. `submit` refused to repeat it in two cases, while `propose` refuses whenever a quorum is trusted:

- A named process has restarted, and an ignored member with an intact disk has returned. `submit` said that the plan covers no quorum.
- The term's first block is certified. `submit` took that certificate for one that the plan gives up.

**Fix.** `RecoveryPlanner.checkPlan` counts the returned members, and disregards certificates of the plan's own term.

**Tests.** `RecoveryPlanTest.aPlanCanBeRepeatedForAnIgnoredMemberThatReplacesARestartedOne` and `aPlanCanBeRepeatedOnceItsFirstBlockIsCertified`.

**Cost.** None.
