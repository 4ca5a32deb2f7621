# Bug 1405: a restarted voter gave the others a term that their plan had given up

**Fixed;** no release has it. **Found by** an independent model tester of the fix of [bug 1362](bug-1362-plan-gives-up-known-term.md), in three runs of three on real processes.

**Symptom.** A second plan gives up the first one's term, and one voter restarts between the signatures and `submit`. The other three are a quorum, but they halted again after each round of `submit`, which failed at its timeout.

**Cause.** The plan does not cover the new process, so that keeps the given-up boundary and sends it on. `EpochChain.addBoundary` refuses such a boundary, but `TermExchange` verifies boundaries itself and bypassed that refusal.

**Fix.** `TermExchange` does not adopt a branch if the chain refuses one of its boundaries and the plan gives up all of them. The comparison goes on, so a later term that builds on the branch is still adopted.

**Rejected on paper.** Ignoring a notice by its term number: the sender chooses that number, and nothing proves it.

**Test.** `HaltedVoterTest.aSecondPlanResumesBesideAVoterThatHasRestartedSinceItsDraft`, which fails without the fix.

**Cost.** While the plan is pending, a voter verifies the boundary again whenever such a peer sends it.

**On real processes.** The tester's script held in one run.
