# Bug 1178: a plan whose block promotes a lost standby needs a second plan

Open. **Found by** `simulate --observers --governance --disk-loss`, in two seeds.

**Symptom.** The log stops with a site switch that is certified but not committed, and the standby then loses its disk too. A plan resumes from that boundary. The promoted site cannot vote, and if the quorum needs it the log stops again.
A second plan resumes it. No loss was seen.

**Cause.** A plan names one process for each validator of its own epoch. The demoted site thus has the member's entry, and the promoted one has none.

**Not attempted.** The plan would have to name the processes that its block promotes, which changes its signed bytes.

**Tests.** `ObserverTest.onePlanResumesFromABoundaryThatPromotesALostDisk` is expected to fail, and `aSecondPlanResumesFromABoundaryThatPromotesALostDisk` passes. The simulator still signs one plan, and so reports this as `stuck`.

**The campaign.** With the fix of bug 1183, 2,109 seeds of that combination ran at protocol version 5: 1,407 with 4 members, 445 with 5 and 257 with 8. Only seed 540545, with 4 members, failed, by this bug.
Earlier builds ran about 1,450 more, with three failures: this bug once, a false alarm of `RecoversBeforeSigning`, and simulated operators that did not supply the boundaries with their plan.
