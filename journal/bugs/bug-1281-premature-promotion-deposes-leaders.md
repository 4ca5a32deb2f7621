# Bug 1281: a lying learner had every leader of tier 2 deposed

Fixed before any release. **Found by** an independent model tester of the fix of bug 1135, on real processes: 19 leader changes in 60 s.

**Cause.** The pool kept only a learner's latest promotion. The liar gave the leader one from the future, so that dropped the timely one which the other voters forwarded and judged it by.

**Fix.** A promotion that is later than the last committed block waits apart, one for each learner, and takes no other's slot.

**Not chosen.** Dropping it on arrival. A distant voter can always be behind a correct learner, and would then never judge a leader that omits the promotion.

**Test.** `PromotionPoolTest.aPrematurePromotionNeitherShadowsNorDisplacesATimelyOne` failed before the fix. `premature_promotion_deposes_leaders.py` then had no leader change in 60 s, in one run.

**Cost.** None is known.
