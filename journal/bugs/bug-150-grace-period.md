# Bug 150: a slow upload delayed a later failover

**Found by** an independent model tester, who tried to break the fix of bug 49. Ninety seconds after one slow upload, a paused replica held a small payment for over 30 s.

**Cause.** The grace period shrank only with later results.

**Fix.** It ends with the last waiting bundle.

**Test.** `SubmitFailoverTest.theGracePeriodEndsWithTheLastBundle` failed before the fix.

**Cost.** On a slow link each isolated large payment first repeats a few moves.
