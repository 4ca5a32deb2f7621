# Bug 1203: two processes that shared one mark both exited

Fixed. **Found by** an independent model tester, on real processes. A second process started on a copy of the data directory, with the same key directory, while the first ran.
The first was fenced and exited with 2, and the second then exited with 1. A restart recovered.

**Wrong guess.** The fix of bug 1171 was suspected, but release 0.4.0 did the same in the first round of the script.

**Cause.** The second process read the mark at its start, and found its disk old. The first kept writing the mark until it was fenced. When the second had recovered, the check of [bug 233](bug-233-two-processes-share-mark.md) took those writes for a takeover.

**Fix.** The first write under a new id follows the mark's present generation if the mark still has the writer that it had at the start: the same id, and a safety version less than 2^32 higher.
Any start in between changes one of the two, and still stops this process.

**What remains.** By reading, the two can still both fail if they write the draft file at the same moment.

**Tests.** `MarkFileTest.aRecoveredProcessTakesTheMarkOverFromOneThatHasWrittenSinceItsStart` failed before the fix, and `aRecoveredProcessLeavesTheMarkToALaterStart` keeps the guard.
The tester's script was restricted to this case, and made to fail if both exit. On real processes under load, the later one survived in all 13 rounds. The earlier one exited with 2 in 12 of them, and in the other with 1, because it met the new mark first.

**Cost.** One more read of the mark, once for each recovery. Not measured.
