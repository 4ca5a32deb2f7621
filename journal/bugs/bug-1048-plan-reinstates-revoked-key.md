# Bug 1048: a plan makes revoked keys valid again

Open. **Found by** an independent model tester.

After a plan from backups that precede a revocation, the thief's waiting payment was the resumed log's first instruction. Ordering the record again loses that race.

**Cause.** A plan can carry no governance record. The fix applies named records in the plan's first boundary, which changes signed bytes and the validity of blocks. It was not attempted.

**Test.** `DiscardedRecordTest`, which is expected to fail.
