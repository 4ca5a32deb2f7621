# Bug 14: a key table that was ahead of the log was trusted

**Found by** an independent model tester. After a recovery plan had dropped payments, or the replicas had been formatted again, retries of the
lost payments were answered as settled, and a new payment was paid twice.

**Cause.** The table was compared with the log only by its sequences, and only after the fence had added 8,192 fillers to each stream. A standby never compared.

**Fix.** The table stores the identifier, index and hash of its last record. `TableCheck` finds that record in the log at each start, after each
fence, and before each update that has something to read. The table is rebuilt if the record differs, or if a sequence or its cutoff is ahead
of the log. A running writer stops when a stream is below what it has verified.

That record's block may be lost ([bug 46](bug-46-gateway-lost-block.md)), and the table is then the only copy of its keys. So the log's certified size
5 s after that record also counts as evidence: no recovery is that fast. With neither, the gateway waits, and rebuilds only once the record has expired.

**Rejected:** recognising a recovery plan by the epoch chain, in which it leaves no mark.

**Tests.** `KeyIndexTest.forgetsAPaymentThatTheLogHasDropped` and `findsAPaymentThatHasReplacedADroppedOne`; `FinalAnswersTest`.

**Cost.** One look-up for each update and takeover. Tables of 0.1.0 and 0.2.0 lack the record and are rebuilt once, and those versions cannot read the new summary.
In one run, two gateways of 0.2.0 were upgraded in turn with their tables, and every key kept its index.
