# Bug 1131: a plain `submit` paid twice if it was run again while the first still ran

**Fixed** for runs that share a lock file or a directory of receipts. **Found by** a review of the journal.

**Cause.** The fix of [bug 33](bug-33-repeated-submit.md) took a running equal run for a second payment, which was a guess.

**Fix.** A plain run locks one byte for its member and instructions before it connects, and an equal one is refused meanwhile. That replaces the lock on each writer id.

**What remains.** A rerun that shares neither directory sends exactly what an intended second payment sends, so only a name from the caller can tell them apart, which is `--token-file`.

**Test.** `RepeatedSubmitTest.anEqualPaymentIsRefusedWhileTheFirstRunIsRunning` failed before the fix. `ClientCommandsTest.concurrentRunsWithEqualFilesNeverShareAStream` pinned the old rule; its second run now has a token file.

**Cost.** Equal payments that run at once need a token file each.
