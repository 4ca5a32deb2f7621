# Bug 1006: checkpoints stopped without an alert

Fixed. **Found by** an independent model tester, on real processes. With `retention_s` back at 0, a pruned log got no more checkpoints, and a new standby never got the keys. A hung `--checkpoints` disk raised no alert either.

**Causes.** The writer asked whether a period is set now, although an earlier one leaves the log pruned. Only an exception marked a checkpoint as failed.

**Fix.** Checkpoints, and the need for `--checkpoints`, follow the last period that the log has had. A checkpoint counts as failed once the next is due. A standby clears that state,
and `tierlog_gateway_table_incomplete` shows a table that cannot follow the log. A copied checkpoint is now synced before older ones are deleted; no test shows that.

**Cost.** A period that is revoked before it has pruned anything still makes `--checkpoints` required. Telling that case apart would need a proof that no replica has a horizon.

**Test.** `PrunedKeysTest.checkpointsAfterThePeriodHasEndedAndReportsAnAttemptThatHangs`.
