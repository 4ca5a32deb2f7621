# Bug 1267: after a new format, the earlier log's checkpoint hid the writer's

Fixed. **Found by** an independent model tester, on real processes. The old file had the highest index, so it was the only one that a new standby was sent. That standby later took over with lost keys.

**Cause.** The writer set a higher file aside only if it was of an earlier term, since a later writer may share the directory.

**Fix.** It also sets aside a file whose index is beyond the log's end, by a proof of freshness from after it has listed the file. No writer of this log can have made it.

**Test.** `PrunedKeysTest.aCheckpointOfAnEarlierLogDoesNotHideTheWritersFromAStandby` failed before the fix.

**Cost.** One commit for each higher file. One whose index the log passes during a checkpoint hides the writer's until the next.

**On real processes.** The tester's script held unchanged, in one run.
