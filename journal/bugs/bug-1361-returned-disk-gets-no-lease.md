# Bug 1361: a plan stalled on an intact disk that lagged and had returned after the draft

**Fixed.** **Found by** an independent model tester, under version 4. Under version 5 it takes an ignored member that returns while a named process restarts.

**Symptom.** `submit` accepts the plan, since the returned member completes its quorum. The term never begins.

**Cause.** Only a process that the plan lists counted the others' plan notices toward its lease. The returned member followed the plan, but copied nothing, and so could not vote.

**Fix.** Any intact disk counts them, for a plan that gives up no height. Its engine follows such a plan already, and the notices prove as much to it as to a listed disk. The other plans have [bug 1363](bug-1363-returned-disk-and-given-up-height.md).

**Test.** `ReturnedDiskTest.anIgnoredMemberCopiesThePlansLogAndCompletesItsQuorum` fails without the fix, under both versions. Without the lag, the same case passed before.
On real processes, `submit` failed after 185 s without the fix, and resumed the log with it. One run each.

**Cost.** None.
