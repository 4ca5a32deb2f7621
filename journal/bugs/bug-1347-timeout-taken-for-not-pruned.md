# Bug 1347: a gateway took a timeout for "not pruned"

Fixed. **Found by** an independent model tester, by reading. While no replica answered, `findHorizonAbove` said that a record is not pruned. A test shows that answer.
Its effect was only read: a rebuild after a plan would find nothing useful in `keys/previous`, and delete it with the only copy of a gap's keys. Those keys would be refused, never paid twice.

**Cause.** The look-up of a lost block times out too, and must count as not pruned. Nothing told it from an outage.

**Fix.** As for other reads of a lost block, a failure counts only if it recurs after a commit. Without a commit the update fails, deletes nothing, and is repeated.

**What remains.** An outage that ends for that commit and returns for the second look-up still counts as a lost block.

**Test.** `SdkLogAccessTest.doesNotReportARecordAsUnprunedWhileNoReplicaAnswers` failed before the fix.

**Cost.** If a stream's first record is in a lost block of a log with a retention period, each such look-up takes a commit and up to 6 s longer. Not measured.
