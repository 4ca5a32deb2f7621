# A member's own feed

## Problem

Feeds and statements downloaded the whole log, and two more proofs for each block with a payment: 102% to 103% of the instructions' bytes, for a member with 1% of them. Each member already had a proven
feed of events, but it had no instructions, no rejections, and could be addressed only by batch number, while the released APIs resume at a log index.

## Decisions

| Need | Chosen | Rejected, on paper |
|---|---|---|
| The payment's bytes | One pruned tree from the log root down to all instructions of a page | Copying the transfer into the event costs execution and storage for each of 120,000 payments a second, and still lacks the attachment. An instruction proof for each payment repeats about 600 B of paths |
| Rejected transfers, which released feeds list | `Application.onRejection` emits an event with the outcome code. The settled path does not call it | Reading the member's own streams misses incoming rejections. Outcome leaves cost 1 B for every instruction of the log |
| Starting at an index | A batch states where its predecessor ended, and the state's row where the last one did | Sending the predecessor needs no new field, but a quiet member's is pruned first, so its feed would fail above the horizon |
| A block with more than a page of instructions | A cursor with an offset in the batch | Whole batches have no bound: 85,000 events of up to 1 MiB each. An index alone cannot advance through the expiries of an idle log, which all share one |
| Following | A unary read that waits for the next certified state | A streaming call would need its own failover and timers, and one of a member's 16 streams |
| Where an expiry is | Before the next instruction | After the previous one, a feed that has resumed there would miss later expiries of an idle log |

The scan stays, for history from before protocol version 4 and as the released `PaymentReader`. It is also the reference of the tests and the benchmark.

## Measurements

[docs/reference/feeds.md](../docs/reference/feeds.md#cost) has the conditions. A feed takes 1.45 times the member's share if half of its payments are outgoing, whose bundles need no inner paths, and 1.63 times if all are incoming.
Following live adds 0.1 to 0.2 points, for the certificate and paths of each page. The estimate beforehand was 1.45 to 1.7 times.

The time fell by less than the bytes: 4 to 12 times, against 60. The replica still reads and checksums each whole batch that has a payment, and hashes each such bundle. For a member that is paid in most batches,
a page of 840 payments reads 32 MiB. Reading one bundle at its offset, checked against its root instead of the batch's checksum, would remove most of that. It was not tried.

`ExecutionBenchmark` with 1,000,000 accounts took 640, 648 and 675 ns for a plain transfer before `691023c9`, and 659, 588 and 711 ns with it, run alternately on a shared machine. That shows no change.

A plain replica, one with 584 MB in a directory archive, and an observer returned identical feeds. A wiped replica that had installed a snapshot passed the read to its peers, and served it alone after its backfill.

## What went wrong

- The first page had limits on bytes only. On S3, 32 MiB of small batches are thousands of requests, so no page would have arrived within a timeout. Reads now also end after 250 ms. This was found by reasoning, and not run on S3.
- Counting executed instructions for a hook's position was fragile: [bug 740](bugs/bug-740-hook-position.md).
