# Bug 47: the log halts if all replicas crash and lose the same recent batch

**A limit** since 0.4.0. The expected failure is deleted; `LostBlockTest.reportsARecentBatchThatAllHaveLostAndResumesFromOneBackup` has the same fault, and asserts the wait.

**Found by** the project's own documentation. **Open.**

**How it shows.** If the batch is above every stored execution snapshot, all replicas wait for it after the crash.

**Why no fix is possible in general.** The ledger after a block depends on its instructions. If no disk has the batch, or a state after it, only hashes of
them remain. Going on would guess balances, and could undo a settled payment. Storing the state after every block would narrow the window, at a
high cost, but a block is committed before it is executed, so it would not close it. Waiting is the safe result, and a backup of the segment ends it.

**What changed.** A replica that finds a lost block while it runs now stores its next certified state at once ([bug 30](bug-30-repair-deleted-state.md)).
Before, a crash of all replicas up to 512 blocks later still halted the log.

On four real replicas the log stopped, and resumed whole once one replica's segment was restored. But `/readyz` said only `recovering in tier 2 at height 0`,
which suggests a lost quorum. It now adds the number of missing blocks, and the log names the block that no member has supplied, and the remedy
(`LostBlockTest.reportsARecentBatchThatAllHaveLostAndResumesFromOneBackup`).

**Test.** `LostBlockTest.goesOnAfterAllCrashAndLoseABatchAboveTheStoredState`, which is expected to fail.
