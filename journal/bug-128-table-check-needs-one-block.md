# Bug 128: a complete key table could be verified by only one block

**Found by** an independent model tester, who attacked the fix of bug 46. All replicas lost a gateway's last payment and the blocks from 4 to 6.5 s later.
The gateway repeated "cannot verify the key table" and answered 503.

**Cause.** `TableCheck` asked only for the block 5 s after the lost record.

**Fix.** It asks for a block at each second from 0 to 5, and then for the last block that the table saw.

**Still open.** If all of those are lost, the gateway waits until one is restored or the record has expired. A later block is no evidence:
by then a recovery plan may have dropped the record, and the log may have grown past its index. Trusting that table could pay a key twice.

**Tests.** In `KeyIndexTest`: `keepsItsTableWhenALaterBlockIsLostToo`, `keepsATableThatHasSeenABlockAfterALongLostRange`,
and the expected failure `keepsATableThatHasSeenNoBlockAfterALongLostRange`.

**Cost.** Up to six more reads, only when the table's last record is not served.
