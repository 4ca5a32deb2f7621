# Bug 16: changed retentions and wrong clocks moved a key's expiry

**How it ended.** No key expires into a new one any more, so neither a retention nor a clock decides what is paid. See [permanent-keys.md](../permanent-keys.md).

**Found by** independent model testers. After a raised retention a key was paid twice. After a lowered one, an expired row hid the key's
new payment. A fast host clock kept a key too long.

**Cause.** The table did not record the retention by which it had dropped rows and sized its generations. Keys expired by a timestamp that the host wrote.

**Fix.** A table of another retention is rebuilt, and of two payments under one key the later wins. A gateway replaces a writer with a shorter
retention instead of forwarding to it. Keys are dated by their block's certified time, which also repairs logs that hold wrong timestamps. Only the
generation matters, so `BlockTimes` asks a replica only when the known bounds lie in two generations.

**Rejected without a run:** capping the host's time by the certified time plus the monotonic clock. That clock stops in a suspended machine,
which would then date keys too early.

**Tests.** `KeyIndexTest.expiresAKeyByItsBlockDespiteAWrongClock`, `RocksKeyTableTest.startsEmptyAfterAChangeOfTheRetention` and
`returnsTheLatestPaymentOfAKey`, `WriterElectionTest.replacesAWriterWithAShorterRetention`, `FinalAnswersTest`.

**Cost.** A rebuild after each change of the retention. While a generation holds an overwritten key, its row count fails, and each start rebuilds again.
A key whose block's time no replica serves is kept longer. Records are unchanged.
