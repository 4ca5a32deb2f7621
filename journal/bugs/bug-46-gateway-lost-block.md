# Bug 46, gateways: one lost block stopped all of a member's gateways

**How it ended.** What remains is a limit: without the block or a table that has read it, the gateway refuses to pay, now however old the block is. See [permanent-keys.md](../permanent-keys.md).

**Found by** independent model testers, who damaged the last announcement, or the member's first record, on all replicas.

**Cause.** A start had to read old entries that it does not need.

| Read | Now |
|---|---|
| The last announcement | If the log commits but does not serve it, it is replaced. The fence keeps that safe |
| The record before a claim | If it is not served, the stream gets fillers |
| The last releases | The writer records them in its table |
| The search for expired records | It skips unreadable ones. If no later record proves them expired, it reads the log from the start of the retention |
| A page that spans another member's lost block | The rebuild continues from its own next record |

**The first fix failed** the tester's script: the key table also read the election stream, and waited for the lost announcement. The test had
let it expire first. That stream is now read only if an instance of 0.1.0 can have saved keys on it.

**A second script failed** on the check of [bug 14](bug-14-key-table-ahead.md). In place of a lost last record it first accepted only a later block that the table
had seen, and a gateway that was killed right after a payment had seen none.

**The fix of bug 16 destroyed such keys.** It discarded the table at an upgrade or a changed retention. The table is now kept as a RocksDB checkpoint until the rebuild is
complete and synced. The rebuild copies from it only around records that no replica serves, after verifying it against the log. Keeping the whole table instead would bring back bug 16, and
the rows that 0.2.0 kept after a recovery plan. See also bugs 176 and 177.
With one lost payment, an upgrade and two changes of the retention took 77 to 82 s each, of which 60 s were the timeout of one page.

**What cannot be fixed.** If a lost block within the retention holds a record of the member that the table lacks, that record may be
a payment under any key. Only its hash remains, which covers the accounts, the amount and a timestamp, so it cannot show that a key is unused. Serving would risk paying it twice, so the gateway does not become the writer until the block is restored or has expired.
Another gateway that has the record serves meanwhile.

**Tests.** `KeyIndexTest`; `PreviousTableTest`; `WriterElectionTest.replacesAnAnnouncementThatItCannotUse`.

**Cost.** About 9 s for each entry that is not served. A start took 26 s after its last payment was lost, and 20 s after a release was (one run each).
