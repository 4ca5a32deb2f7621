# Bug 152: an upgrade during the first upload stopped archiving

**Found by** an independent model tester, who tried to break the fix of bug 13.

**Cause.** The releases' archives have no file `created`, and this one had no segment yet.

**Fix.** Their lock file counts as evidence too. The message says how to create a directory that never existed.

**Test.** `ArchiveTest.resumesTheFirstUploadOfAnEarlierRelease` failed before the fix.

**Cost.** None.
