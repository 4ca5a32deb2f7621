# Bug 1202: a plan that carried site switches or promotions could leave no quorum

**Fixed;** no release has it. **Found by** an independent model tester of the fix of bug 1048, on real processes.

**Symptom.** Two of four members switched sites after the backups, and all six sites were restored. The plan's term began, and the log stopped again until a second plan. No loss was seen.
The carried promotion of a learner did the same if the quorum needed that member.

**Cause.** As in [bug 1178](bug-1178-plan-promotes-lost-standby.md), a plan named only the voters of its own epoch. The promoted replicas were stale, and their nonces could not commit without a quorum.

**Fix.** The plan names the promoted processes, and they learn that from [its boundary](bug-1176-replaced-process-votes-under-plan.md). `propose` reaches a site that only the discarded boundaries list at the address in those.
`submit` counts the voters of the plan's term, since a demoted site never becomes trusted.

**Wrong guess.** The first version failed for a learner that was added after the backups. It had adopted the discarded boundary that lists it, and restarted to repair its epoch chain, which gave it another nonce.
A named process now replaces those boundaries in place.

**Remaining.** A promoted site that does not answer, or whose epoch has revoked the proposer's client key, is not named. The plan's summary lists it.

**Tests.** `CarriedChangesTest.onePlanResumesALogWhoseQuorumNeedsACarriedPromotion` was the expected failure. `CarriedPromotionTest` switches two to four of four sites in 12 seeds.
The tester's script, with six real processes, now holds: one plan resumed the log, and a payment followed.

**The simulator** had given each starting standby the boundaries of the discarded log, and its operators gave all boundaries and the plan to every machine. Both now do what the programs do.

**Cost.** Not measured.
