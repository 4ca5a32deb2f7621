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
With [every disk or every link capped](../docs/reference/fault-results.md#overload), the simulator's result did not carry over. The capped disks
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
