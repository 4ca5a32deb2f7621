# Bug 127: a rejection expired with another transaction's older record

**How it ended.** Rejections are permanent, so they are no longer renewed. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester, who attacked the fix of bug 120. Two transactions with one `TxId`, amount and payee bank got `RC01` 50 minutes apart.
With a retention of one hour, the second settled 30 minutes after its rejection.

**Cause.** Both have one rejection id, so the second answer relied on the first record.

**Fix.** No rejection relies on a saved record any more. The writer orders a new one unless one is pending, also for the answer "earlier rejection".
The key table keeps one row for each generation, because an overwrite would make a later start rebuild it.

**Tests.** `IsoRetryTest.ordersANewRecordForEachRejectionWithTheSameId`, `RocksKeyTableTest.keepsARepeatedRejectionUntilItsLastRecordExpiresWithoutOverwrites`.

**Cost.** Each repeated rejection adds a record, waits for its commit, and starts the retention again.
