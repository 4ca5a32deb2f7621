# Bug 1237: a carried switch or removal cut off the only copy of the history

**Fixed. Found by** an independent model tester, on real processes.

**Symptom.** Only one site had a backup, and the plan carried its demotion. The others had installed its snapshot, and the term began before their backfill had ended.
They then reported for good that no member has the missing blocks, and a receipted payment was unreadable.

**Cause.** Voters backfilled only from voters.

**Fix.** A voter also backfills from its own standby, whose answers it accepted already, and the others then copy from that voter. A standby counts toward no threshold.
A removed member has no such path. So a replica signs nothing in the plan's term while a member that the plan removes, and does not ignore, may have history that it lacks.

**Rejected on paper.** Waiting for the backfill after a switch too. A whole history can take hours, and the log would be down meanwhile.

**Remaining.** While the promoted site copies from its standby, the other voters still report that no member has more. Only its own `/readyz` names the standby.

**Wrong guess.** The first test passed without the fix, because the emptied replicas replayed the log instead of installing a snapshot.

**Test.** `CarriedPromotionTest.votersGetTheHistoryOfASiteThatLosesItsVote`.

**Cost.** A plan that carries a removal resumes only after that backfill. A standby that is down costs a backfill one timeout in each round of sources.

**On real processes,** the tester's unchanged script held for the switch. For the removal, `submit` timed out after 185 s, while four replicas needed 60 MB each over one link of 20 Mbit/s, so that run was an error.
A copy that lifts the limit after a timeout of `submit` held: the log resumed, and the payment was read.

**Not fixed, and only read.** A demoted source that also has discarded blocks is no voter, so it exits without waiting for its peers' backfill.
