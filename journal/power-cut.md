# Resuming after a power cut

## Problem

On 120 machines at 120,000 instructions/s, p99 was 19 s from when a quorum listened, and 21 leaders changed. The simulator gave 5 s.
We blamed the cold JVMs.

## What a trace showed

The figures are from single runs on 35 four-core VMs in 5 lanes, at that load, with a cut of 3 s.

- **The guess was wrong.** In the slow phase the machines were half idle. Each lane's window started again from 2.5 MB/s, and took 8 s
  to reach twice the load. SHA-256 was compiled with its intrinsic before the replica listened.
- The start took 4.4 s, and each second of it is a second of backlog. Class loading was 1.4 s of it, and touching the initial heap on one thread 0.8 s.
- A restarted leader may not propose in its old view, so one change for each engine is a resignation and no false alarm.

## Designs

| Design | A quorum listens after | p99 of that second | Without the three busiest members |
|---|---|---|---|
| None | 4.4 s | 13.6 s | 9.1 s |
| An ahead-of-time cache with method profiles | 2.9 s | 17.0 s | 10.6 s |
| Also no pretouched heap | 2.1 s | 16.7 s | 9.2 s |
| Windows from the stored log's load, and the parallel collector; no cache | 3.6 s | 10.6 s | 6.7 s |
| **The same with the cache** | 2.4 s | 7.1 s | 6.4 s |

The second and third cuts began on the busiest member's backlog of the one before. They show only that a faster start alone gains nothing.
The last two also have other changes to the entry replicas and the transport. In the simulator (8 members, 20 MB/s) the restored windows took
the worst second from 3.1 to 1.9 s.

Repeats of the last row, on later commits and other VMs, gave 10.1 and 7.1 s, 8.7 and 6.5 s, and 7.7 and 4.4 s. In the first, the busiest client stayed
with a distant replica that had listened before its own. Four further cuts there, each on the backlog of the last, gave 12 to 15 s. One to two seconds still pass
between listening and the full rate, and the backlog then drains at under twice the load.

A tenth of a drain's bytes are duplicates, and many requests time out before a busy peer's first byte. Two remedies gained nothing:

| While the cluster is overloaded | p99 | Without the three busiest |
|---|---|---|
| The long request timeout | 9.5 s | 7.2 s |
| Also four times the repair delay | 10.7 s | 8.1 s |

The cache is 73 MB, and adds half a minute to packaging. It is trained on eight replicas in one process, through a leader's restart. It leaves out
the signed jar of the Ed25519 provider, whose loading still takes 0.2 s. The compilers use over a core for the first 4 s, with or without it.

Warming up before listening was rejected on paper: it only moves the wait to before the clock starts, and lengthens the backlog.
