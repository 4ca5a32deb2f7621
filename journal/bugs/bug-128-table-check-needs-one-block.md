# Bug 128: a complete key table could be verified by only one block

**How it ended.** A lost last record is verified by the terms of the log. If a plan has given up its index, the gateway refuses to pay. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester, who attacked the fix of bug 46. All replicas lost a gateway's last payment and the blocks from 4 to 6.5 s later.
The gateway repeated "cannot verify the key table" and answered 503.

**Cause.** `TableCheck` asked only for the block 5 s after the lost record.

**Fix.** It asks for a block at each second from 0 to 5, and then for the last block that the table saw. Under protocol version 3 every recovery plan starts a
term of the log, so the table also stores the term of its last record. If that is still the log's, no plan has dropped the record.

**Still open.** If all of those blocks are lost, after a plan or under an earlier version, the gateway keeps its table, and waits until one is restored or the record has expired. Two histories can then give the same answer to every read:

1. The lost range holds the table's payment under key A.
2. Within the lost range, a recovery plan dropped that payment, and another gateway paid key B under the same identifier.

In the second history, trusting the table confirms the unpaid A and pays B twice; in the first, discarding it pays A twice. So only waiting is safe
in general. Earlier records could decide some cases, such as a takeover that is still served and is the member's last; the gateway does not use them.

**Tests.** In `KeyIndexTest`: `keepsItsTableWhenALaterBlockIsLostToo`, `keepsATableThatHasSeenABlockAfterALongLostRange`,
`keepsATableThatHasSeenNoBlockAfterALongLostRange`, and the expected failure `keepsATableAfterALongLostRangeOfALogWithoutTerms`.

**Cost.** Up to six more reads, only when the table's last record is not served.
