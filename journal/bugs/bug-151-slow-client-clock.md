# Bug 151: a statement waited for a slow local clock

**Found by** an independent model tester, who tried to break the fix of bug 59. With a clock ten minutes slow, a statement of a past time outlasted every timeout.

**Cause.** `findBlockAfter` waited for its time by the local clock alone.

**Fix.** It takes the later of that clock and the log's last verified time, advanced by the monotonic clock.

**Test.** `CallCompletionTest.findBlockAfterDoesNotWaitForASlowLocalClock` failed before the fix.

**Cost.** None.
