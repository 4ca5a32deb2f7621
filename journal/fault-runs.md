# Runs on 120 machines during the redesign

The method and the current figures are in [fault results](../docs/fault-results.md). These earlier runs steered the work.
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

## Mistakes of method

Two starts were lost. Copying the build took longer than the lead time. Then one generator needed over 30 s to commit an initial
heap of 8 GB, and missed its start. Neither reached a fault. The machines of the last run were released before the results of two shards
had been copied.
