# Bug 1266: after a plan, neither repair of lost keys worked

Fixed. **Found by** an independent model tester, on real processes. After a plan on a pruned log, a gateway without the keys started first and skipped them. Copying the other gateway's checkpoints changed nothing.
Starting that gateway a period later destroyed its keys: it merged the writer's checkpoint with its gap, was thereby complete, and deleted `keys/previous` unread.

**Cause.** A table or checkpoint from before a plan was used only for a missing record, and never for a gap.

**Fix.** Both cases now ask every source the same question, whether the part that it shares with the resumed log helps. `keys/previous` is deleted only once it has been tried on the gap too.
A file that claims the gap and does not reduce it no longer keeps a standby from copying the writer's checkpoint. That last change has no test.

**What remains.** By reading: a table that has to skip a later writer's start record cannot prove which of its last records the plan has kept. If no checkpoint supplies that record by then, they stay in the gap, which only refuses keys.

**Tests.** `PrunedKeysTest.aCheckpointFromBeforeAPlanRepairsAGap` and `.aTableFromBeforeAPlanRepairsTheGapOfALaterCheckpoint` failed before the fix.

**Cost.** A table with a gap reads such a file at each update, until it is deleted. Not measured.

**On real processes.** The tester's script held unchanged in all three modes, in one run each.
