# Dissemination at full load

At 120,000 instructions/s, each of 300 replicas must receive 48 MB/s, and on average send as much. On two cores that
is most of the machine, so who sends each copy decides both the latency and whether the load is held.

## Method

Figures are **simulated** unless they say otherwise: the scenario of
[`simulate load`](../docs/internals/simulator.md#full-load), with 300 members, 12 committees, 48 MB/s and
`networks/continental.json`. Each is one run of seed 1, which measures 3 to 14 s. Variants that have no option were
local edits. Runs of nearly equal code differed by about 20 ms at p50, 100 ms at p99, and 700 ms at p99 after a fault.
The runs span several commits, so a row that compares old with new says when other changes are included.

The model gives a machine one budget for the bytes that it sends and receives, 150 MB/s on average, and charges 8 KiB
for each message. At 48 MB/s the median simulated machine is 69% busy, and the median of 300 real VMs was 72% busy.
The agreement holds only at that load: a real replica also has a fixed cost of about 0.7 core. The model has no
signatures, handshakes, slow start or JIT, so it understates the price of more rounds and of new connections.

## The shape of the tree

| Design | Leader's copies | p50 | p99 | Busiest upload |
|---|---|---|---|---|
| Direct: the leader to everyone | 299 | 99% unsaved | | 123 MB/s |
| The leader to its committee, and that to the rest | 24 | 1,066 ms | 2,277 ms, rising | 109 MB/s |
| Hubs, ignoring regions | 5 | 837 ms | 1,071 ms | 60 MB/s |
| **Hubs, by region** | 6 or 7 | 782 ms | 1,011 ms | 67 MB/s |
| Hubs, ignoring regions, `global.json` | 5 | 2,357 ms | 4,029 ms | 78 MB/s |
| **Hubs, by region**, `global.json` | 6 or 7 | 1,391 ms | 2,046 ms | 77 MB/s |

Regions gain little on one continent, and are necessary between several.

**Erasure coding** is not built. The following is a calculation for a committee of 25, from a plain Java
Reed-Solomon coder whose speed with AVX2 was measured on one EPYC core. The leader sends each member one shard, and
each member sends its shard to all other replicas.

| | Tree | 17 of 25 shards | 9 of 25 shards |
|---|---|---|---|
| Leader's upload | 24-28 MB/s | 6 MB/s | 11 MB/s |
| Each replica's download, and mean upload | 48 MB/s | 71 MB/s | 133 MB/s |
| Data messages that a replica receives | 160/s | 4,000/s | 4,000/s |
| Decoding, at the measured 900 and 800 MB/s | | 0.05 core | 0.06 core |

Coding would remove one hop, and would need no roster and no pulls while a third of a committee withholds. But it
relieves the leader, which is not the limit, and adds at least 47% to every replica's traffic, which is.

## Committee count

| Committees | p50 | p99 | Lane commit | CPU, median and busiest |
|---|---|---|---|---|
| 4 × 75 | 34% unsaved | | 1,310 ms | 50%, 100% |
| 6 × 50 | 2,573 ms | 6,347 ms | 1,022 ms | 45%, 100% |
| **12 × 25** | 782 ms | 1,011 ms | 353 ms | 70%, 89% |
| 20 × 15 | 752 ms | 1,013 ms | 308 ms | 71%, 92% |
| 30 × 10 | 787 ms | 1,114 ms | 307 ms | 74%, 92% |

With few lanes a leader has more bytes and more hubs, and the busiest machine saturates while the median idles. Twenty
lanes are a little faster than twelve, because batches are smaller. Twelve stay: small committees are
[corrupted far more often](../docs/internals/committee-sizing.md), and each lane adds a pairing to every block, which the model
does not charge.

With 1,000 members only 40 × 25 was run, for 2 s: p50 1,380 ms and p99 2,087 ms, with the median machine 75% busy. Its
load began 12 s after the replicas, by when tier 2 had replaced its first leader, for a reason that was not examined.
With the usual 2 s, the backlog of that stall covered the whole measurement.

## Where the time goes

Mean times in ms, before the weights of the next section:

| Lane interval, block interval, linger | Bundle | Batch | Lane commit | Block | Block commit | Receipt | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| **75, 100, 100** | 47 | 85 | 400 | 80 | 197 | 52 | 850 | 1,196 |
| 50, 100, 100 | 47 | 70 | 325 | 76 | 195 | 53 | 757 | 1,092 |
| 40, 100, 100 | 47 | 58 | 277 | 74 | 190 | 53 | 690 | 958 |
| 35, 100, 100 | 47 | 64 | 271 | 69 | 194 | 52 | 688 | 931 |
| 50, 75, 50 | 28 | 71 | 316 | 61 | 184 | 52 | 697 | 995 |
| **75, 100, 100**, `global.json` | 46 | 134 | 731 | 123 | 357 | 104 | 1,468 | 2,163 |
| 40, 100, 100, `global.json` | 47 | 117 | 565 | 89 | 346 | 106 | 1,253 | 1,706 |

A lane's commit takes two rounds, and each hop stores a whole batch before it forwards it. The lane interval sets the
batch size, so it is the strongest parameter, and 40 ms meets both latency targets in the model. It stays at 75 ms,
because real two-core VMs at this load have no CPU for more rounds; a shorter one was not tried on them. With more
cores it is the first parameter to shorten.

The first leaders are already in the region with the shortest round trip to a quorum: 46 ms, against 66 ms from the
east, by calculation. A hub that delayed its other receivers until its voters had the batch gained 14 ms at p50, which
is within the noise, and was dropped.

## Slow machines

The first roster (`1b8f56f`) took the three latest voters off the relay for one timeout. That had two faults:

- On 300 real VMs each lane published two to four rosters a second, and each moved receivers to new connections.
- With eight members of 25 dead, every certificate needs every vote, so nobody is ever late. The order then needs 200
  of 204 replicas, and the slowest machines set the rate while the median one is 68% busy.

Members now report their CPU load, and the roster has [weights](../docs/internals/lanes.md). With machines that
differ twofold (`--spread-percent 33`), after 12 s of warm-up:

| | No fault: p50, p99 | Rosters/s | 96 dead: p50, p99 | p99 of its tenth second |
|---|---|---|---|---|
| Three latest voters | 948, 1,464 ms | 51 | 2,159, 5,831 ms | 5.4 s |
| Weights | 824, 1,445 ms | 5 | 1,264, 2,477 ms | 1.8 s |
| And no pulls while saturated | 818, 1,358 ms | | | |
| And a mean weight of at least 12, with other commits | 813, 1,472 ms | | 1,317, 2,615 ms | 1.7 s |

The third row answers a collapse that real VMs showed too. A saturated replica pulled what was queued for it, received
up to 103 MB/s, and stayed behind for ten seconds. Its pulls won the race against its own queue, so they counted as
helpful. Only its own CPU load tells that case from a slow supplier.

What did not work:

| Attempt | Result |
|---|---|
| Lateness against two thirds of the present voters, instead of the certificate | With 96 dead, 25 to 35 machines stayed saturated |
| Weights that follow the load every 500 ms, both up and down | Held the load, but published 23 to 54 rosters/s, and liars who report no load would attract copies |
| No lower bound on the mean weight | While a backlog drained, most relays were reduced, and those with a full weight sent 100 MB/s. Under equivocation p99 stayed between 5 and 8 s. The bound and the quicker pulls of `e826a81` together gave 2.7 s |
| One member in seven, not four, supplies a suspended committee | p99 2,721 ms against 2,741 ms |

## Faults

| Fault | p50 | p99 | p99 of the first second | From the eighth second on |
|---|---|---|---|---|
| 96 killed, with every leader | 1,331 ms | 2,537 ms | 3.1 s | 1.8-2.3 s |
| 96 silent | 1,775 ms | 5,323 ms | 5.9 s | 1.7-2.3 s |
| 99 equivocate, packed | 1,393 ms | 2,741 ms | 3.5 s | 1.8-2.1 s |
| 96 withhold data | 4,187 ms | 14% unsaved | 2.7 s | Not held |

What remains:

- With a third gone, a lane waits for every pause of each of its 17 members, so p99 stays near the 2 s target.
- Withholding liars who lead the lanes keep themselves on the rosters. Half of the honest replicas then depend on pulls
  and subscriptions, which nothing balances: 15% of the bytes were pulled, and up to 38 machines saturated.
- Weights do not relieve a slow *leader*. With 96 members in six lanes, a third dead and two leaders near saturation,
  p99 was 7.5 s with weights and 4.6 s without, before the bound on the mean. That run was not repeated.
- Committees of four leave weights little to do. On 48 real VMs whose median was 90% busy, they relieved one of three
  relays while a second stayed saturated, and 120,000/s was not held. Simulated with 48 members, two seeds went from p99
  871 and 1,314 ms without weights to 862 and 1,080 ms.
- Weights move copies only within a committee, and start again in each epoch.
