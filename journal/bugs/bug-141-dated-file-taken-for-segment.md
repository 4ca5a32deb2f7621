# Bug 141: an operator's `20270108.log` was taken for a segment

**Found by** an independent model tester, on four real replicas.

**How it showed.** With such a text file in two data directories, a clean restart set both recovery markers, and the log halted.

**Cause.** A date is also a hexadecimal segment number, and the newest segment's name alone counted as evidence of how far the log was synced.

**Fix.** A file from `01000000.log` on, which covers dates in any order, is a segment only if one of its first two record headers is intact.

**Rejected on paper.** Narrowing the pattern would hide the real segments that a store has already written above such a file.

**Test.** `DamageTest.doesNotTakeADatedFileForASegment`.

**Cost.** Beyond 16 PiB of log, listing reads each further segment's header, and misses one whose first two headers are damaged.
