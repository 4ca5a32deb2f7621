# Large bundles in chunks

## Problem

One instruction of 1 MiB a second raised the other members' p99 from 0.7 to 1.8 s on links of 100 Mbit/s, and deposed an honest leader in
every run ([baseline](stress-baseline.md)). Each hop stored a whole batch. The only defence was a timeout extension that grew after failed rounds,
on the leader's unproven word.

## Options

| Design | Outcome |
|---|---|
| Split every large batch, and forward each chunk at once | Rejected by calculation. A lane is a chain, so the next batch still waits 250 ms for the leader's three copies. That alone is 1.5 times a p99 of 500 ms. For ordinary batches at 300 members it would save about 20 ms, and hash all bytes twice |
| Chunks of whole bundles, verified by the clients' signatures | Needs no new signature, but cannot split the one instruction that is the problem |
| Chunk hashes in the batch's header | Changes a stored format, and the header does not exist before the batch does |
| **Send the bundle ahead of its batch, in paced chunks that the leader signs** | Built. Small batches pass it, and nothing stored changes |
| The same, paced by certificates instead of a fixed rate | Not built. It would keep a lane committing on any link, but the first burst still outlasts the timer at 2 Mbit/s. Covering that burst would let a liar trickle for 5 s |

Simulated with 8 members, 100 Mbit/s and 3.2 MB/s, the others' p99 is 474 ms without large instructions and 504 to 516 ms with them
(`SlowLinkTest`, seed 1). The large instruction itself takes 1.1 to 1.2 s.

On real processes, `0975f69a` alternated three times with `f2bd8e0b`, which also has other changes to the commit path and the client. Seeds 1 to 3 of
`bench stress traffic/large-instructions` ran side by side, each on 8 cores of an AMD EPYC virtual machine:

| Nine runs each | Others' p99, ms | Normal p99, ms | Honest leaders deposed | Failovers |
|---|---|---|---|---|
| `0975f69a` | 987 to 2,497 | 635 to 893 | 4 | 5 |
| `f2bd8e0b` | 576 to 963 | 682 to 15,458 | 0 | 0 |

The later build's normal p99 was above 1.5 s in the two rounds in which the host withheld the most CPU. It is measured just after the warm-up, so this is probably a backlog of the cold start; it was not traced.

A first draft named each bundle by a hash, so that a fetch could resume. A lying leader could then have refilled that buffer with wrong bytes for ever. The request now
carries the hash of the prefix that it holds, and the peer that has the true bytes decides. Pulled chunks need no identifier and no signature.

The joined bundle is verified on the protocol thread, which keeps it in order with the messages behind it. Hashing 1 MiB should take about as long as one BLS
verification; that was not measured. Busy lanes do not chunk the SDK's ordinary bundles of up to 256 KiB, because *large* is relative to the lane's load.

## Slow links

Any speed low enough for the tests on 2 Mbit/s would let one liar stall a lane for 12 s. A parameter would bring back the halt of
[bug 196](bugs/bug-196-large-batch-loops-leaders.md) whenever it is set too high. So the speed is fixed at 1 MB/s, and halves with each view that ends during a slower transfer.

What went wrong on the way, with two instructions of 1 MB on 7 Mbit/s:

- We expected the batch to be the traffic. The leaders pushed 24 MB of chunks, but entry replicas and validators forwarded 78 MB of copies.
- Timeouts on progress did not stop a storm of fetches: 49 MB. A first chunk that waits in a queue shows no progress, and each new request queued another
  megabyte. Asking for a quarter as much after each timeout cut that to 23 MB, and without the escalated copies it was 0.4 MB.
