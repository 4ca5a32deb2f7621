# Bug 1025: after a plan on a pruned log, a gateway deleted its only copy of the keys

Fixed. **Found by** an independent model tester, on real processes. Both checkpoints were from the part of the log that a plan gave up. The gateway cleared its intact table, skipped the pruned records, and refused old and new keys alike.

**Cause.** A table or checkpoint whose last record was discarded counted as worthless, although its rows below the end of the term are those of the resumed log.

**Fix.** Before it skips a pruned record, the gateway takes those rows from the previous table or from such a checkpoint (`PrunedKeyRecovery`). If the horizon is not above the end of the term,
every pruned record is shared. Otherwise only those up to the last kept row are, since another gateway may have ordered the later ones. Keeping more checkpoints was rejected: no number spans every backup.

Two related faults were fixed with it, and have no test of their own. Files of a discarded log passed for the newest until the log had grown past them. And a term that a later plan had discarded as a whole
was given the end of its predecessor.

**Cost.** That recovery reads the old table twice. A cutoff of the discarded log stays in force, because its keys are gone.

**Tests.** `PrunedKeysTest.keepsThePrunedKeysOfALogThatAPlanHasTruncated`, `.aTruncatedTableDoesNotStandForPrunedRecordsOfTheResumedLog`.
