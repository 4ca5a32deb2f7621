# Bug 115: the record of an unfinished `submit` was lost

**Found by** an independent model tester. After the fix of bug 33, a repeated command still paid twice if the bank had rotated its keys in between, or had retried with a new expiry.

**Cause.** The record was only in the key directory, which a rotation deletes. A conflict with the run's own token counted as a final result.

**Fix.** A second copy is kept beside the receipts, and either one refuses. Only the receipts' directory would not do, since a rerun from another working directory has another. `token_reused` is not final, and the printed advice has the expiry.

**Test.** `RepeatedSubmitTest.theRecordOutlastsTheKeyDirectoryAndAConflictingRetry` failed before the fix.

**Cost.** Three more syncs for each run.
