# Bug 1106: on a pruned log that was formatted again, an old key table confirmed an unpaid key

Fixed. **Found by** an independent model tester, on real processes. A cluster was formatted again with the same genesis. A gateway with its table from before started a retention period later, and answered `replayed` for a key that this log had never paid.

**Cause.** `TableCheck.isInLog` accepts a table if neither its last record nor the block after that record's time is served. Once both are pruned, nothing tied the table to one log.

| Option | Verdict |
|---|---|
| Store the last epoch boundary in the table | Boundaries are never pruned, but two logs share the first epoch, which can last a day. Seeds are equal too, since BLS signatures are unique |
| Prove the table's last checkpoint to be a prefix of the log | The accumulator's inner nodes are pruned |
| Compare the rows with those of a merged checkpoint | It works only if one is merged |
| A certified random id, or a boundary at the first block | It needs protocol version 5, and so does nothing for a genesis of an earlier version |
| Make the stream counters differ (chosen) | They are certified state, and each table already stores and compares them |

**Fix.** A member's first writer orders one record on each of eight random streams (`LogFingerprint`), and signs no payment before. A table of another log is then ahead of this one on some stream.
Checkpoints, and tables from before a recovery plan, get the same check.

**What remains.** A table that only release 0.4.0 has written has no fingerprint. It equals the table of a gateway of this log that has been down since before the upgrade, whose keys must be kept.

**A mistake.** The streams were first drawn from a `SecureRandom` in the seeded tests too. `FinalAnswersTest` then varied between runs, and once never ended: its last gateway can lose the election to a killed candidate's record, and did not try again. That happens in 6 of 400 seeds.
The model now supplies the randomness, and that gateway tries twice.

**Cost.** Eight records for each member, once.

**Test.** `PrunedKeysTest.replaysNoKeyOfALogFromBeforeTheClusterWasFormattedAgain`, for a table and a checkpoint, with and without a plan. Its first form expected a takeover without the 15 s in which a gateway looks for the new log's keys.
