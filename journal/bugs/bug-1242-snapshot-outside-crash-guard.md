# Bug 1242: the digest of a jar's state was outside the crash loop guard

Fixed. An independent model tester read it in the code. It was not shown on real processes.

**Cause.** `BlockExecutor` took the snapshot that follows every fourth block after `CrashLoopGuard` had deleted its marker. A heap that the snapshot exhausts would end every start.

**Fix.** The snapshot is part of the block's task, so the guard and the 10 s report cover it. Loading a stored state that exceeds the heap is still not guarded; that needs a larger heap.

**Test.** `BlockRunnerTest.snapshotIsPartOfItsBlock`, which failed before the fix. **Cost.** Not measured.
