# Bug 1390: a gateway lost keys whose records other replicas still served

Fixed. **Found by** an independent model tester. Replicas 2 and 3 were down for a retention period, so only 0 and 1 pruned when the log resumed. A gateway without its table skipped a record
that `read --id --replica 2` served. That key and all new undated ones got 410, for good once every replica had pruned. Nothing was paid twice.

**Cause.** A read ends at the first proven horizon. That proves that the replica may prune the record, and the gateway took it to mean that no replica has it.

**Fix.** The gateway reads records and pages with `lookUpAtAnyVoter` and `readRangeAtAnyVoter`, which repeat a pruned read on every voter (`RetainedHistorySearch`). It skips only up to the lowest horizon
that a voter proves for the missing record. If the only holder is down, the gap's probe finds it later, as it finds a restored block.

**Not chosen.** Searching in every read of the SDK: each 410 would cost a call to each voter. Taking the lowest horizon of the stream's first record: a liar with an old horizon could then keep a gateway
from treating anything as pruned, and so from using a table from before a plan. The horizon of the missing record is always above it, so each step makes progress.

**Wrong guess.** The first test ordered its bundles on stream 256 without a generation, so nothing was ordered, and it failed with the fix too.

**Test.** `SdkLogAccessTest.readsARecordThatOnlyAnotherReplicaRetains` fails without the search. No test has a replica that has pruned a page.

**Cost.** A gateway's read of a pruned record calls every voter. One that does not answer delays it by 2 s or more, and is then left out for 10 s. Any voter, not only the one in use, can now delay a gateway
that lacks records by serving them slowly or only at times. Not measured.
