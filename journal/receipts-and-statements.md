# Receipts, block times and statements

Receipts grew by 760 B an epoch, and a rejected payment's receipt verified like a settled one's. No stored format could change,
which decided most of what follows.

| Need | Chosen | Rejected |
|---|---|---|
| Constant size | One append-only chain file beside the receipts, named by the cluster | Skipping epochs without governance: a verifier could not tell that a boundary with a record was left out |
| Outcome | The block's whole outcome leaf, 1 byte an instruction | A tree within the leaf would change every state digest |
| Time of a payment | Two consecutive checkpoints, each chained to a certificate | The receipt's own checkpoint is only an upper bound, and after a look-up it is the present |
| Past balances | The latest certified ones, less the settled transfers since | Keeping old states costs a copy of the changed pages for each, and still answers only at every fourth block. The price is reading the log since the statement's start |
| Expiry | Version byte 2 and an 8-byte tag | The byte alone would turn some members' raw records into payments at the upgrade |

Outcomes are final, so their reads no longer wait for the client's floor. A reader of a busy log raises its floor with each page, and would
otherwise wait for execution at each block. A statement reads all its balance pages against one fixed floor for the same reason.

## Measurements

Four replicas on loopback, on a 32-core machine at a load average of about 60 from other work. Times are of whole commands, in a JVM
limited to the first compiler tier, and a statement without payments takes 3.1 s there.

| Case | Result |
|---|---|
| Receipt in epoch 0; in epoch 46; there self-contained | 1,621 B; 2,010 B (longer Merkle paths); 39,801 B |
| With outcome and time, in a block of its own, in epochs 0 and 46 | 4,274 B, 4,791 B |
| `read --ids`, 99,392 identifiers with outcomes, three runs | 6.5, 7.2 and 6.8 s: about 14,500/s. Single look-ups reached 894/s on an idle machine |
| `statement --since 0`, 77,075 payments of 1,000 accounts, three runs | 7.7, 6.9 and 7.2 s. Every opening balance equalled the one read before the load |
| The same under 1,000 instructions/s and one-second epochs, 88,587 payments | 10.4 s, with the same check |
