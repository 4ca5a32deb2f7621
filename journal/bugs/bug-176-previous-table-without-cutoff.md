# Bug 176: an upgrade with a raised retention paid a key twice

**How it ended.** A table of 0.2.0 no longer supplies lost records. The gateway refuses to pay instead. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester, who attacked the fix of bug 46. A gateway of 0.2.0 had expired a key. It was upgraded with a longer retention while no replica served that block, and later paid the retry.

**Cause.** A table of 0.2.0 states no cutoff, so every lost record without a row was taken for one without a key.

**Fix.** That is assumed only after the table's first row, or within the last hour, the shortest retention. Otherwise the gateway waits.

**Test.** `PreviousTableTest.waitsForALostKeyThatThePreviousVersionHadExpired`. **Cost.** An upgrade also waits for lost claims and fillers from before the first retained payment.
