# Bug 1300: a heap too small for a backfilled block ended every start

Fixed. **Found by** an independent model tester of the fix of [bug 1180](bug-1180-certified-block-crash-loop.md), on real processes. An emptied replica with 256 MiB installed a snapshot, and its backfill met a block that needed 300 MiB. It exited ten times, until the script ended.

**Cause.** `HistoryExecutor` ran old blocks without `CrashLoopGuard`.

**Fix.** It uses the same guard and marker. Old blocks wait while any block is refused, and new ones go on.

**Rejected,** by reasoning: a second marker for old blocks. Each start deletes the markers, so a heavy new block and a heavy old one would reset each other's count for ever.

**Tests.** `BlockRunnerTest.historyRunnerRunsTheBlocksBelowAnInstalledSnapshot` failed before the fix. `CrashLoopGuardTest` has two new cases for the waiting. The tester's script, `small_heap_backfills_heavy_block.py`, holds unchanged: two exits, and the replica was then ready.

**Cost.** Under a jar, each old block creates and deletes a small file, without a sync; not measured. Until it gets a larger heap, the replica exits once with each retry, hourly in the end. Loading a second state that exceeds the heap is still [not guarded](bug-1242-snapshot-outside-crash-guard.md).
