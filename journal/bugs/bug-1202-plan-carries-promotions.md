# Bug 1202: a plan that carries site switches or promotions can leave no quorum

Open; no release has it. **Found by** an independent model tester of the fix of bug 1048, on real processes.

**Symptom.** Two of four members switched sites after the backups, and all six sites were restored. The plan's term began, and the log stopped again. `submit` blamed a restart.
A second plan, signed with the secondary sites' keys, resumed it. No loss was seen. The carried promotion of a learner does the same if the quorum needs that member.

**Cause.** As in [bug 1178](bug-1178-plan-promotes-lost-standby.md), a plan names only the voters of its own epoch. The promoted replicas are stale, and their nonces cannot commit without a quorum.

**Done.** `submit` now lists the promoted members and advises the second plan. That is no fix.

**Not attempted.** The plan would have to name the promoted processes, which changes its signed bytes and the rule by which a stale replica votes.
Refusing such a plan was rejected on paper: the only other way on, `--give-up-changes`, also drops later revocations, while a second plan loses nothing.

**Test.** `CarriedChangesTest.onePlanResumesALogWhoseQuorumNeedsACarriedPromotion` is expected to fail.
A simulated test of the two switches was dropped: the simulator gives each starting standby the boundaries of the discarded log, so one exited.
