# Bug 1346: signed keys restored a pruned cutoff record without its cutoff

Fixed. **Found by** a review after [bug 1345](bug-1345-dropped-cutoff-pays-twice.md), and reproduced only on the model log. A writer signed a cutoff, and stopped before its table had stored it. The log ordered and pruned that record.
The restarted gateway counted the record as read, had no gap, and paid a key below the cutoff. If a look-up had reported that cutoff, as it can just before a power cut, the caller may have paid under a new key too.

**Cause.** The signed keys had an empty entry for every record that is no caller's.

**Fix.** The entry of a cutoff holds its record, and the cutoff applies when that entry is restored. No release has written signed keys.

**Test.** `PrunedKeysTest.signedKeysRestoreACutoffOnlyIfItIsOrdered` failed before the fix.

**Cost.** Not measured.
