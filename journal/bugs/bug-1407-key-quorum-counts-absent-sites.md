# Bug 1407: the quorum with next keys counted replicas that could not vote

**Fixed** but for the cases under "What remains"; no release has it. **Found by** an independent model tester of the fix of [bug 1234](bug-1234-carried-rotation-without-keys.md), in two runs of two for each of three triggers.

**Symptom.** One member lacks the keys of its carried rotation. Besides, the host of a carried switch or promotion is gone, or a voter restarts before `submit`. The command accepted the plan, and the log stopped after its boundary.

**Cause.** The check asked the voters of the plan's epoch, not the sites that vote after it, and took any answer for readiness. So it counted a promoted learner unasked, a switched member by its demoted site, and a process that the plan does not let vote.

**Fix.** It asks the site that votes after the carried changes. That site counts if it has its keys, and the plan names its process or its disk is trusted. A trusted disk that has replaced a named process counts only once it has reached the term.

**What remains** (`CarriedChangesTest.aPromotedSiteThatStopsAfterTheDraftDoesNotCountTowardTheQuorumWithKeys`, expected to fail). A site that only the carried changes list counts if the plan names its process: `submit` does not ask it again.
If it stops after the draft, `submit` accepts a plan that leaves no quorum. No fix was tried. Keep that site running, or give the other members their keys before `submit`. A moved member is counted wrongly too: [bug 1420](bug-1420-moved-member-counted-by-old-host.md).

**Test.** `CarriedChangesTest.anAbsentPromotedSiteDoesNotCountTowardTheQuorumWithKeys` and `.aRestartedVoterDoesNotCountTowardTheQuorumWithKeys`. The switch has no test of its own in the suite.

**Cost.** One more call for each promoted learner that the plan's epoch lists.

**On real processes.** `submit` refused the plan for each trigger, and resumed the log with a lost promoted site when every other member had its keys. One run each.
