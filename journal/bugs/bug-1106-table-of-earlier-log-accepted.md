# Bug 1106: on a pruned log that was formatted again, an old key table confirms an unpaid key

Open. **Found by** an independent model tester, on real processes. A cluster was formatted again with the same genesis. A gateway with its table from before started a retention period later, and answered `replayed` for a key that this log had never paid.

**Cause.** `TableCheck.isInLog` accepts a table if neither its last record nor the block after that record's time is served. Once both are pruned, nothing ties the table to one log.

| Option | Verdict |
|---|---|
| Store the last epoch boundary in the table | Boundaries are never pruned, but two logs share the first epoch, which can last a day |
| Compare the rows with those of a merged checkpoint | It works only if one is merged |
| Give each log a certified random id, and store it in tables and checkpoints | It needs protocol version 5. Not built yet |

**Test.** `PrunedKeysTest.replaysNoKeyOfALogFromBeforeTheClusterWasFormattedAgain`, which is expected to fail.
