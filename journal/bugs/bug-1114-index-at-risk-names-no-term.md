# Bug 1114: a second plan dropped a receipt below its first index at risk

**Found by** an independent model tester, against the first fix of [bug 1021](bug-1021-plan-needs-no-consent.md). The disks were restored from before an earlier plan, which had used that index again.

**Cause.** An index names an instruction only within a term, and the commands named no term.

**Fix.** The refusal and the summary name the kept term and the time of the kept commit, and say that all that was saved after any later plan is at risk. No restored disk shows that plan, so only the members can tell. The option still takes only an index. The tester's script was not run again.

**Test.** `GovernanceCommandsTest.everyStepOfAPlanThatMayLoseAReceiptNamesItsIndexAndNeedsConsent` checks only that the term is named.
