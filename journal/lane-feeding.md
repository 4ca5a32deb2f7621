# Two ways to feed a lane

- **(a) Through the leader.** An entry replica sends each bundle to a lane's leader, within its credit. The leader sends whole batches down the relay tree. This is the product.
- **(b) By digest.** An entry replica sends each bundle to the whole committee, and the leader proposes only digests. This is commit `edabb186`, which is not part of the product.
  Its parent, `d0f550cb`, is (a) in every figure below.

In both, the committee runs Byzantine agreement and holds the data before it votes. **We keep (a).** Figures are **simulated**, except under [Real processes](#real-processes).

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

Both commits predate the fix of [the slowest fetch](relay-rules.md#the-slowest-fetch), which probably decides the rows with withholding. The other lies were not compared.

We had expected (b) to lose on messages. It was instead faster in every run without liars or overload, so we first recommended completing it.
Two cases could reverse that, and we then measured both:

| Case | (a) | (b) |
|---|---|---|
| A third (`even`) of the entry replicas and spreaders give bundles only to the leader: worst second for seeds 1 to 4, ms | Not possible | 1,025, 960, 1,090, 1,114, with 17% of the bytes fetched |
| `overload_5x` as above without recovery, seeds 2 and 3: goodput, MB/s | 37, 33 | 35, 34 |
| The same: p99 of members within their share, ms | 1,530, 1,910 | 2,751, 3,441 |

The lie, a local change of `DataWithholder`, is milder than we feared: it doubles the latency. The overload misses the 2 s.

## Real processes

The two commits alternated three times on a 32-core AMD EPYC virtual machine, with seeds 1 to 3 of `bench stress` and the emulated continental network.
The last three cases ran side by side on 16, 8 and 8 cores. Overloads had `--overload-factor 2`, and the paused third's run ended 5 s after the fault.

| Case | (a) | (b) |
|---|---|---|
| 28 replicas, normal p99, ms | 794, 554, 631 | 671, 569, 582 |
| `fault/third-paused`: p99 during the fault | 1,381, 1,041, 1,280 | 1,412, 1,158, 1,165 |
| The same: worst second | 1,844, 1,318, 4,714 | 1,876, 1,479, 1,704 |
| `overload/links-300`: goodput, /s | 58,293, 55,987, 56,271 | 29,939, 34,238, 37,633 |
| The same: the quiet member's p99 | 1,605, 1,436, 1,684 | 2,339, 3,854, 1,787 |
| `overload/links-20` | 3,393, 3,623, 3,250/s, and all saved | Stopped 60 s into the run, at 992, 1,656 and 1,810/s, with 34,000 to 48,000 outstanding |
| `traffic/small-bundles`: p99 | 1,138, 719, 754 | 2,304, 952, 675 |

The 4,714 ms of (a) came after the paused replicas had resumed, with eleven leaders replaced, and was not traced. The host withheld much CPU in (a)'s first run.
Committees here have 7 or 4 members and no hubs, so these runs cannot show the hop that (b) saves in a committee of 20.

## Decision

**Keep (a).** With limited links, (b) loses a third to a half of the goodput, where the target is 90% of the best. The probable cause is in its design: the leader's windows bound what it
has proposed, but (b)'s copies travel before any proposal, from senders that no window sees. Digests then overtake their bundles, and validators fetch those a second time.
Repairing that needs acknowledgements before a proposal, which cost the hop that (b) saves.

It would also need a quota for each sender in the validators' pool, authenticated entry replicas, fetches of single bundles, and [chunks](chunks.md) from spreaders. It removes no rule of flow control.

A new leader that starts with what it holds cannot be had cheaply in (a), where validators hold only proposed bundles. (a) has since closed much of the gap in other ways:
at `48766128`, seed 1 gives 541 ms without a fault, 1,252 ms for `pause:leaders` and 1,915 ms for `pause:even`. (b) was not rebased, and would share some of those gains.
