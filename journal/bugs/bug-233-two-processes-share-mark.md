# Bug 233: a frozen process overwrote its successor's mark

**Found by** a model developer, from an independent model tester's lead.

**How it showed.** Two of six replicas were frozen, and started again on copies of their data directories, with the same keys and marks. Later those failed and the frozen ones woke. With two lagging replicas they settled a second payment at a used index.

**Cause.** A whole copy is trusted, so it makes no claim and casts no doubt. The lock covers only one data directory, and a process read the mark only at its start.

**Fix.** Each write of the mark, which precedes every signature, fails if the file has a later generation. The process exits, and at its next start its directory is an old copy.
A lock beside the mark was rejected on paper: a frozen process would keep its successor from starting, and a frozen machine loses a network file system's lock.

**Test.** `MarkFileTest.failsEverySyncOnceAnotherProcessHasWrittenTheMark` failed before the fix.

**Cost.** Each write first reads the mark twice, without a sync.

**Limit.** Both processes must write the mark in the same directory.
