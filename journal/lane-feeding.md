# Two ways to feed a lane

- **(a) Through the leader.** An entry replica sends each bundle to a lane's leader, within its credit. The leader sends whole batches down the relay tree. This is the product.
- **(b) By digest.** An entry replica sends each bundle to the whole committee, and the leader proposes only digests. This is commit `edabb186`, which is not part of the product.
  Its parent, `d0f550cb`, is (a) in every figure below.

In both, the committee runs Byzantine agreement and holds the data before it votes. All figures are **simulated**.

## The form of (b)

Batches of each entry replica, sent to everyone, would cost a replica one message for each member and interval. That grows with the membership, so it was not built. Instead:

- **Relays coalesce.** Only the committee sees single bundles. Each validator joins them into the proposed batch, and relays that whole to the other committees. Storage, tier 2 and repair are unchanged.
- **A small bank sends all 25 copies itself,** up to a quarter of the log's rate. A larger one hands each further bundle to a nearby validator, the *spreader*, which sends the copies.
  A bank with a quarter of the load would otherwise upload 300 MB/s.
- **The leader proposes as soon as it has a bundle,** without waiting for acknowledgements. A validator that lacks one fetches the batch from the leader.
- **A new leader starts with the bundles that it holds.** Entry replicas resend only what went through a spreader that has left the relay topology.
- Credits, fair queueing, hedging and the inclusion deadline are those of (a). So (b) removes a lane's hubs, and no rule of flow control.

## It is eligible

At 48 MB/s, with one bank sending about a quarter, (b) saved every instruction. Seed 1, measured for 2 s after 3 s of load:

| Members, lanes | Messages that a replica sends a second: (a) | (b) | Of those, bundles: (a) | (b) | p50, ms: (a) | (b) |
|---|---|---|---|---|---|---|
| 300, 12 | 1,124 | 1,161 | 4 | 93 | 448 | 434 |
| 1,000, 40 | 630 | 577 | 1 | 28 | 873 | 814 |

The totals fall because intervals grow with the membership. The cost of (b) falls too, since a validator receives only its lane's share of the bundles. The simulator's
instructions of 16 KB understate it: if all 300 members sealed a bundle in every linger of 75 ms, a validator would receive about 330 a second.

## Comparison

The worst second's p99 in ms, for seeds 1 and 2, or for seed 1 alone. Unless a row says otherwise:

```sh
./tierlog simulate load --members 120 --committees 6 --warm-up-s 6 --duration-s 6 --recovery-s 0 --fault FAULT
```

| Fault | (a) | (b) |
|---|---|---|
| `none` | 583, 591 | 541, 515 |
| `crash:lane_leaders` | 1,061, 987 | 868, 840 |
| `pause:leaders` | 1,640, 1,504 | 1,229, 1,211 |
| `throttle_upload:leaders` | 9,039, 7,607 | 5,907, 4,111 |
| `pause:even` | 2,141, 2,155 | 1,980, 1,614 |
| The same with 300 members in 12 lanes, for 4 s | 2,325 | 2,016 |
| The same on `networks/global.json`, after 8 s of load | 5,431 | 3,445 |
| `withhold_data:even` | 4,183, 2,199 | 3,669, 2,963 |
| `withhold_data:packed` | 2,187, 5,707 | 2,040, 2,423 |

With `--members 80 --committees 4 --load-mb-s 16 --capacity-mb-s 133 --warm-up-s 6 --duration-s 8 --recovery-s 6`:

| Fault | (a) | (b) |
|---|---|---|
| `end_epoch` | 927 | 746 |
| `split` | 15,335, with 680 unsaved when the run ended | 12,583 |
| `overload_5x`: goodput in MB/s; p99 of members within their share; bytes fetched | 34; 5,955; 3% | 36; 6,727; 19% |

Both commits predate the fix of [the slowest fetch](relay-rules.md#the-slowest-fetch), which probably decides the rows with withholding. The other lies, and the cases that need
real processes, were not compared.

## Recommendation

**Keep (a) until (b) has been completed and compared on real processes, and then adopt (b) if the gain holds.** We expected (b) to lose on messages. It was instead faster in every run
without liars or overload: by 7 to 13% when nothing fails, by 15 to 25% when leaders crash or pause, and by 37% with a paused third on the global network. Only (b) meets 1.5 s with paused leaders.

It is a prototype, and these gaps could reverse that result:

- The simulator understates the number of bundles, and opens all connections in advance. (b) keeps a bulk connection busy from every small bank to each of its lanes' validators.
- A lying entry replica or spreader can give a bundle only to the leader. Every validator then fetches the whole batch from it. The lab's withholder still serves a quorum, so this was not
  measured. It needs fetches of single bundles, and a leader that stops trusting that source.
- Under overload, digests probably overtake their bundles: a fifth of the bytes were fetched.
- The validators' pool has no quota for each sender, a spreader sends 24 copies of anything, and the entry replica that a bundle names is not authenticated.
- [Chunks](chunks.md) are off. The spreader would have to send them.
