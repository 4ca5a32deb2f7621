# Bug 1372: a backup restored an outdated clock reference

Fixed, except where [the backup holds the mark's directory](bug-1373-clock-reference-on-data-volume.md). **Found by** an independent model tester.

**Symptom.** After backups were taken, all clocks were corrected by a day, and the operators confirmed that. All replicas were then restored on the same boot. They reported the step again, and `recovery submit` exited with 1.

**Cause and fix.** Those of [bug 1371](bug-1371-new-disk-confirms-clock-step.md): the reference was in the data directory, and is now beside the mark.

**Test.** `ClockReferenceTest.restoredBackupsDoNotUndoAConfirmedStep` fails with the file in the data directory. In the tester's case, run again once on real processes, `recovery submit` exits with 0.
