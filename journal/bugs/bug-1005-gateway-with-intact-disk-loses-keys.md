# Bug 1005: a gateway with an intact disk lost keys, and a second loss was final

Fixed. **Found by** an independent model tester, on real processes. A writer that was killed, or stopped during a stall, had payments that the log ordered later. If no gateway ran until they were pruned, every unknown key got 410 for good.
After a second such loss, neither a checkpoint nor another gateway helped.

**Causes.** A key reached the disk only after its receipt. A `KeyGap` had an end but no start, so only a table without any gap could fill it.

**Fixes.**

- The writer syncs the keys of each bundle, with their identifiers and its generation, before it signs (`SignedKeys`). A writer signs one record for each identifier, so a pruned identifier
  holds that key unless another generation began below the horizon. `PrunedKeyRecovery` checks that by the generation stream.
- Such a key has no known index. Its retry gets 410, and no other key is affected.
- A gap is a set of ranges, and a merge keeps the records that both tables lack. A standby replaces the writer only if its own gap is a proper subset, since "has some key that the writer
  lacks" would let two gateways take turns for ever.

**A wrong guess.** The first merge kept the bounds of the table's own range. The later loss's index then kept the first prefix revoked. Shared records now take the lower bounds.

A takeover that is pruned too was left open, and is [bug 1118](bug-1118-two-killed-gateways-lose-keys.md).

**Cost.** One sync on the writer's thread for each group of bundles, and about 60 more bytes written for each payment. Neither was measured. The gap's encoding is extended, and that of 0.4.0 is still read.

**Tests.** `PrunedKeysTest.aKilledWriterLosesNoKey`, `.signedKeysDoNotStandForTheRecordsOfALaterWriter`, `.aSecondLossIsRepairedByACheckpointFromAfterTheFirst`; `KeyGapTest`, whose merge case now expects the
one record that both tables lack.
