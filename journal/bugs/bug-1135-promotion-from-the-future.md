# Bug 1135: a learner could date its promotion in the future

**Fixed** from protocol version 5. **Found by** an independent model tester, by reading, beside bug 500. Such a promotion did not expire within its epoch.

**Fix.** No block may hold a promotion with a later time than its own. A leader neither proposes such a promotion nor is judged by it before that time. A correct learner signs the time of a committed block, which no later block precedes.

**What remains.** A lying learner can sign the current time without having caught up. Once it votes, it is one of the `f` liars.

**Test.** `GovernanceRecordTest.aPromotionFromTheFutureIsInvalid` failed before the fix. No test covers the filter in `PromotionPool`. **Cost.** None is known.
