# Bug 1351: a lab that was stopped for over 14 days did not start

Fixed; no release has it. **Found by** an independent model tester of the fix of [bug 1144](bug-1144-wrong-time-stays.md), on real processes. `lab up` timed out, and did not name the clock.

**Cause.** The replicas waited for their operators to confirm the date, and only a test's helper did that.

**Fix.** `lab up` is those operators. It writes `confirmed-date` for each replica that has run before.

**Test.** `LabUpgradeTest` requires the file after a second start, and fails without the fix. No test of the suite starts an old lab.

**Cost.** A lab takes its machine's date unchecked.
