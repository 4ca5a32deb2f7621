# Bug 470: a plan could give up an offline member by listing it as lost

**Fixed** before any release had the consent options.

**Found by** an independent model tester, by reading.

**Cause.** Only `recovery propose` required an answer from every member that is not ignored. `show` and `submit` required one only from the intact members. A lying proposer could thus list an offline member
as lost, with any nonce, and the others would give up its data without passing `--ignore-member`.

**Fix.** `RecoveryPlanner.checkPlan` applies the same check as the draft.

**Test.** `IgnoredMemberTest.showRefusesAPlanThatListsAnOfflineMemberAsLost`, which failed before.

**Cost.** A lost replica that stops between the steps must be started again, or ignored by a new plan.
