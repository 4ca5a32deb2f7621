# Bug 1352: a deleted `confirmed-date` stayed in force

Fixed; no release has it. **Found by** an independent model tester of the fix of [bug 1144](bug-1144-wrong-time-stays.md), on real processes.
One operator confirmed a wrong date and deleted the file. A second wrong file then moved the log a year ahead.

**Cause.** The watch passed on only the dates that it could read, and peers kept the replica's agreement for good.

**Fix.** A missing or unreadable file withdraws the date, and a peer's agreement lasts only until it is asked again.

**Wrong guess.** The first fix had only the first half. Its test passed, and the tester's script still failed.

**Test.** `ClockReferenceTest.aDeletedDateConfirmsNothing`.

**Cost.** None.
