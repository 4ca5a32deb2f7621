# Bug 1178: a plan whose block promoted a lost standby needed a second plan

**Fixed** from protocol version 5 on. **Found by** `simulate --observers --governance --disk-loss`, in seeds 540545 (4 members) and 910936 (5 members), and one of an earlier build.

**Symptom.** The log stops with a site switch that is certified but not committed, and the standby then loses its disk too. A plan resumes from that boundary. The promoted site could not vote, and if the quorum needed it the log stopped again.
No loss was seen.

**Cause.** A plan named one process for each validator of its own epoch. The demoted site thus had the member's entry, and the promoted one had none.

**Fix.** The plan also names the processes of the sites that it promotes, `submit` gives it to them, and they assume its certificate in the epoch after its block. `Recover` no longer drops a plan whose own block has ended its epoch.

**Wrong guess.** That was not enough for the test: the next epoch waited the plan's 35 s again. It now skips that wait if its boundary has committed in a view of the plan's term, for which a quorum has waited already.

**Tests.** `ObserverTest.onePlanResumesFromABoundaryThatPromotesALostDisk` was the expected failure, and now founds its cluster at version 5. `aSecondPlanResumesFromABoundaryThatPromotesALostDisk` still covers version 4, where `onePlanResumesFromABoundaryThatPromotesALostDiskInVersion4` is an expected failure.
Seed 910936 commits the same block 31 as before, and then resumes. It was not run on real processes.

**Cost.** Not measured.

**Earlier campaigns.** With the fix of bug 1183, 2,109 seeds of that combination ran at protocol version 5: 1,407 with 4 members, 445 with 5 and 257 with 8. Only seed 540545 failed.
Earlier builds ran about 1,450 more, with three failures: this bug once, a false alarm of `RecoversBeforeSigning`, and simulated operators that did not supply the boundaries with their plan.
