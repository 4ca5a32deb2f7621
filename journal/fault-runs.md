# Runs on 120 machines during the redesign

The method and the current figures are in [fault results](../docs/reference/fault-results.md). These earlier runs steered the work.
Each cell is the worst second's p99 of one run, and the honest leaders deposed, of lanes + of tier 2. The two runs had
different machines and a different order of faults.

| Fault | `a0a2f4e` | `28562408` |
|---|---|---|
| None | 0.77 s | 0.80 s |
| A third paused; their return | 5.3 s; 14.2 s; 27+2 | 4.3 s; 3.5 s; 3+1 |
| A third crashed; their return | 2.6 s; 3.4 s; 0+0 | 3.6 s; 1.2 s; 0+0 |
| Every leader throttled | 5.6 s; 1+0 | 4.4 s; 0+0 |
| Epoch change | 1.6 s; 0+0 | |
| `delay_proposals` | 12.2 s; 19+0. It began on the pause's backlog, and hosts chose five different sets of liars | 5.3 s; 2+0 |
| `equivocate` | 4.2 s; 4+1, still on that backlog | |
| `censor` | 3.9 s; 0+0 | 2.6 s; 0+0 |
| `withhold_data` | 2.7 s; 0+0 | |
| Split: submitted at the healing | 9.7 s; 17+1 | 10.1 s; 8+2 |
| Power cut: submitted when the replicas listen | 23.1 s; 52+2. 148,362 instructions had no receipt when the run ended 31 s later | 18.1 s; 19+1 |

## What they showed

- **Catching up tipped the first run over.** 36 returning replicas pulled about 120 MB/s each. The others sent up to 400 MB/s, and
  five lanes stalled within 2 s. The simulator had not shown this. With a budget for serving them, the return costs seconds or nothing.
- **Saturation sustained itself.** Honest lane leaders fell, streams moved, and forwards reached three times the load. Replicas
  received 70 to 100 MB/s to order 40 to 50. After its machines were slowed to match, the simulator showed the same.
- **Drains still waste bytes.** In the second run replicas received about 90 MB/s to order 55.

- **The return became cheap, but catching up became slow.** On `9c33698b` restarted replicas replayed 6 to 12 blocks a second, beside a log of 9,
  and no faster while the cluster was idle. The serving budget is the suspect; that was not traced.

## After the replay and fault onset changes

The worst second's p99 on 120 machines, one run each. The trial's faults lasted 8 s instead of 12.

| Fault | `9c33698b` | Trial, `cbc700e8` | `fdb45707` |
|---|---|---|---|
| A third killed | 30 s, after 12 restarts | 2.03 s | 1.8 s, after 12 restarts |
| A third paused | 4.1 s | 3.01 s | 2.5 s |
| Every leader throttled | 4.0 s | 3.7 s | 4.03 s |
| Split; without the three busiest members | 8.6 s; 6.8 s | 6.7 s; 4.8 s | 7.0 s; 5.5 s |
| Power cut; without them | 19 s; 14 s | | 11.4 s; 8.5 s |
| `twin` | 6.1 s | | 5.4 s |
| `censor` | 3.5 s | | 4.6 s |
| `withhold_data` | 2.7 s | | 6.0 s |

`withhold_data` got worse, while the simulator gives 2.2 s. One run cannot tell a regression from a draw of several lying leaders in a row.

On 300 machines the split deposed 12+1 honest leaders, `delay_proposals` 1+0 and `equivocate` 0+1. The epoch change, the pause and `censor`
deposed none. All six were within 2 s again after at most 7 s.

## Overload on real machines

On 120 machines without a cap, 420,000/s gave a goodput of about 390,000/s, and small members a p99 of 1.5 s (`cbc700e8`, 10 s).
With [every disk or every link capped](fault-runs.md#overload-on-an-earlier-build), the simulator's result did not carry over. The capped disks
had 33 leader changes at twice the capacity, and the capped links 3 at twice and 17 at five times. Clients' uploads share the capped
link with relayed batches, which is the first thing to examine. The capacity under each cap was estimated from its bytes, not measured.
The rates are those of the replicas' logs. `saved_per_s` was as low as 5,000, because it leaves out the backlog of the warm-up. One shard of the
second disk run wrote no result.

## A halt that took 26,872 seeds

`Fetcher` avoids a peer for 32 times what its useless answer took. After eight failures it also spaces requests by 200 ms. A lying lane leader
answered in 2 ms, was avoided for 64 ms, and as the likeliest holder received every request. Two of five honest replicas never got its batches,
one of them tier 2's leader, and neither tier had enough complaints. After twelve failures the peer is now drawn at random.

The first fix (`d34e9fdc`) counted such an answer as wasting the whole interval, and `FlowControlTest` failed. Its scenario at five times
the capacity needs 14.4 MB/s and 2 s. It turned out to hold for only three of four seeds, with or without a fix:

| Seed | No fix | First fix | Random after 8 | Random after 12 |
|---|---|---|---|---|
| 1, which the test uses | 15.2 MB/s, 1.4 s | 14.3, 1.7 | 15.2, 1.4 | 15.2, 1.4 |
| 102 | 16.1, 1.7 | 16.2, 1.5 | 16.5, 1.6 | 15.6, 1.7 |
| 103 | 15.0, 1.5 | 14.8, 1.6 | 14.4, 1.5 | 15.0, 1.5 |
| 104 | 13.9, 2.5 | 13.8, 2.3 | 12.9, 2.0 | 14.1, 2.6 |

## Mistakes of method

Two starts were lost. Copying the build took longer than the lead time. Then one generator needed over 30 s to commit an initial
heap of 8 GB, and missed its start. Neither reached a fault. The machines of the last run were released before the results of two shards
had been copied.

## Liars on earlier builds

The first table predates the flow control and the commit path of 0.4.0.

| Column | Meaning |
|---|---|
| 120 | 120 four-core machines, commit `fdb45707` |
| 300 | 300 four-core machines, commit `4633b259` |
| Recovered | Seconds from the fault's start until p99 stays within 2 s, on 120 machines. The bound is 10, or 15 from a healing |
| Deposed | Honest leaders that were replaced on 120 machines, of lanes + of tier 2 |
| Simulated | `simulate load` at 300 members with seed 1, commit `fdb45707` |

The bound is 5 s. Each pair is for `third:busiest` / `third:packed`. The column for 300 has the first only.

| Action | 120 | 300 | Recovered | Deposed | Simulated |
|---|---|---|---|---|---|
| `delay_proposals` | 3.6 / 1.3 | 2.7 | 5 / 0 | 0+0 / 0+0 | **5.3** / 3.1 |
| `censor` | 4.6 / 1.6 | 3.1 | 5 / 0 | 0+0 / 0+0 | 3.4 / 1.2 |
| `withhold_data` | **6.0** / 2.1 | | 10 / 1 | 1+0 / 0+1 | 2.2 / 3.1 |
| `demand_leader_change` | 2.3 / 1.4 | | 1 / 0 | 1+0 / 3+0 | 2.6 / 2.2 |
| `falsify_replies` | 1.6 / 0.7 | | 0 / 0 | 0+0 / 0+0 | 0.7 / 0.9 |
| `equivocate` | 2.0 / 1.7 | 2.6 | 4 / 0 | 0+0 / 0+0 | 1.8 / 1.6 |
| `certify_invalid` | 2.7 / 2.7 | | 1 / 1 | 0+0 / 0+0 | 1.6 / 1.3 |
| `twin` | **5.4** / 1.5 | | **11** / 0 | 2+2 / 0+0 | **6.3** / 1.8 |
| `flood`, the first for 20 s | 1.9 / 1.3 | | 0 / 0 | 0+0 / 0+0 | 1.8 / 1.5 |

A liar does not censor its own member, so `censor third:busiest` spares the busiest one.

With `flood third:even` on 28 replicas of one 32-core machine, at 10,000 instructions/s on the emulated continental network, the correct members'
p99 over 40 s is 1.2 to 1.5 s. The worst second has 1.7 to 2.5 s, and none after the fifth exceeds 1.2 s (three runs of `bd778c0`).

### The worst honest member

The target is a p99 of 3 s for each honest member in each 10 s window. These figures are in seconds, from one run each of `e5797f3b` or `6673ce49`, whose protocol is the same.
Each pair is for `third:busiest` / `third:packed`, and a dash was not run.

- **28 replicas:** `bench stress lie/` on a 32-core AMD EPYC virtual machine, shortened to 15 s of normal load and 10 s of lies. Every instruction was saved, and no run violated P1 to P4.
- **Simulated:** `simulate load --members 120 --committees 6 --warm-up-s 5 --duration-s 9 --recovery-s 0`.

| Action | 28 replicas | Their worst second | Simulated | Its worst second |
|---|---|---|---|---|
| `delay_proposals` | 2.1 / 1.6 | 2.2 / 1.8 | **3.3** / 2.6 | 2.9 / 2.0 |
| `censor` | 2.6 / 1.0 | 2.9 / 1.0 | **3.3** / **3.7** | 3.2 / 3.9 |
| `withhold_data` | 1.3 / 2.1 | 1.4 / 2.0 | 2.0 / 2.98 | 1.9 / 2.4 |
| `demand_leader_change` | 2.8 / - | 3.0 / - | 1.7 / 2.0 | 1.7 / 2.0 |
| `falsify_replies` | - | - | 0.8 / 1.0 | 0.7 / 0.5 |
| `equivocate` | 1.4 / 1.2 | 1.5 / 1.3 | 2.3 / 1.9 | 2.2 / 1.7 |
| `certify_invalid` | - | - | 1.2 / 1.8 | 1.1 / 1.6 |
| `twin` | **4.5** / 1.3 | 4.4 / 1.2 | **4.0** / **4.1** | 5.7 / 3.9 |
| `flood` | 1.6 / 1.5 | 1.6 / 1.8 | 1.3 / 1.5 | 1.3 / 1.4 |

## Overload on an earlier build

**A cluster whose disks or links are all too slow does not keep its targets.** These are 90% of its capacity as goodput,
and a p99 of 2 s for members within their share. The simulator meets them for three seeds of four. The runs below are on 16
four-core machines in four committees, for 45 s, with some instructions of 256 KB (commit `4633b259`).

| Limit of every replica | Offered | Ordered | p99 of two small members |
|---|---|---|---|
| Disk, 30 MiB/s | 130,000/s | 70,000/s | **4.8 s** |
| | 325,000/s | 64,000/s | |
| Link, 300 Mbit/s, shared with clients | 120,000/s | 38,000/s | |
| | 300,000/s | **27,000/s** | |

The offered rates are two and five times an estimated capacity. The last column is empty where no shard had only members
within their share. No replica used more than 1.7 GiB. The misses have not been traced.
