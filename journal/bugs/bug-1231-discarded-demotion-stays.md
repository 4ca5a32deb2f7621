# Bug 1231: a site stayed demoted after a plan had given up the switch

**Fixed. Found by** an independent model tester, by reading, and reproduced in the simulator.

**Symptom.** A restored primary site learns the boundary of its demotion after the plan's draft. The plan gives that boundary up. The site did not vote again, and a bare quorum stalled.

**Cause.** `EpochRuntime.isDemoted` was never cleared when the epoch chain shrank.

**Fix.** The replica then resumes from its store, as after a snapshot. Clearing the flag would not do, since the lanes lack the blocks that it has copied as a follower.

**Test.** `CarriedPromotionTest.aSiteVotesAgainOnceAPlanHasGivenUpItsDemotion`.

**Cost.** Not measured.
