# Bug 1180: a heap too small for a certified block ended every start

Fixed. **Found by** an independent model tester, on real processes. Three replicas executed an instruction that needed 300 MiB. The fourth, with 256 MiB, exited seven times, although the docs say that it stays up.

**Cause.** `CrashLoopGuard` skipped certified blocks, on the assumption that what a quorum has executed cannot end a process.

**Fix.** It guards them too. Crashes from before the certification do not count, so a block that a quorum has since executed is still retried at once.

**Test.** `CrashLoopGuardTest.refusesACertifiedBlockThatHasEndedTwoProcesses` failed before the fix. `smaller_heap_crash_loops.py` holds unchanged, with four exits.

**Cost.** Under a jar, each block that a start replays creates and deletes a small file, without a sync; not measured. The replica stays up without executing, until it gets a larger heap.
