# Bug 32: a start deleted an operator's dated copies

**Found by** an independent model tester, on a real replica.

**How it showed.** `2027-01-08-backup.log` and `20270108-00000000.log` vanished from the data directory at a plain start.

**Cause.** Any name that began with a number and a dash counted as the file of a span at that height, and the files of unknown spans were deleted.
A repair also deleted every name that ended in `snapshot`.

**Fix.** Opening deletes no file of an unknown span; [bug 30](bug-30-repair-deleted-state.md) needs most of them anyway. An outcome checkpoint names its
span, so a dated copy of one is not taken for a span's.

**Failed attempt.** Deleting only the known kinds of index file still removed `20270108-heights.index`.

**Tests.** `DamageTest.keepsAnOperatorsFile` and `ignoresDatedCopiesOfAllItsFiles`.

**Cost.** The indexes of a span whose first record is damaged stay on the disk.
