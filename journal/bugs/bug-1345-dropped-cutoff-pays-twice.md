# Bug 1345: a cutoff that a plan had dropped was reported as ordered, and a trade was paid twice

Fixed. **Found by** an independent model tester, on real processes. On a pruned log, a plan dropped a cutoff record. The writer restored its keys from `keys/previous`, with that cutoff, and the standby never had it.
A request waited at the paused standby. The writer's 410 said `is below the cutoff`, so the caller paid under a new key. The standby took over and paid the first request too.

**Cause.** One number stood for two facts: which keys this table has forgotten, and which keys every gateway refuses. After a plan only the first holds. No writer ordered the cutoff again, because the keys that call for one were deleted.

**Fix.** A writer reports a key as below the cutoff only once it has itself ordered that cutoff. The first such look-up orders it, and waits. So it does not matter which table, checkpoint or release the number came from.

| Other option | Why not |
|---|---|
| Drop the cutoff with the record | Its keys are deleted, so their retries would be paid again |
| Store the ordered cutoff as a second number | It changes the format of tables and checkpoints, and a pruned log cannot show which cutoff a plan has kept |

**Other state from a discarded log,** by reading only. `PrunedKeyRecovery` rebuilds the anchor, and limits the sequences, rows and gap to the shared records. Signed keys need their writer's start record in the resumed log.
A dropped key prefix is kept only if its index is below the end of the shared records, so any gap in the resumed log's own records voids it. The cutoff was the only value that was copied unchecked.

**Tests.** `WriterElectionTest.ordersTheCutoffOfItsTableOnceBeforeALookUpReportsIt` failed before the fix. `PrunedKeysTest.aCutoffThatAPlanHasDroppedBindsASuccessorOnceItIsReported` was written with it.

**Cost.** At most one more record for each writer, and one more commit for the look-ups that wait for it. Not measured.

**On real processes.** The tester's script held unchanged, in one run: the standby refused the first request.
