# Bug 610: a gateway's backlog lowered its capacity

Near its capacity, a gateway that fell behind stayed behind. It parsed every request that fitted into 64 MiB, about 150,000 payments of dozens of objects each.
Young collections then took up to 3 s instead of 0.12 s, the collector used half a core, and threads stalled on allocation. The writer's own refusal came only after parsing, logging and hashing.

All runs are `GatewayBenchmark` over gRPC for 35 s, from a cold gateway that is paused for 2.5 s once, with four replicas and the load on the other cores of four. The machine ran other work,
and each row is **one run**, so they show the direction and not the size.

| One core, 19,000/s offered | Saved per s | p50 / p99, s | Latency at the end, s | Repeated requests | Allocation stalls |
|---|---|---|---|---|---|
| Before (another process used the core for part of it) | 15,223 | 12.7 / 18.7 | 8.9 | 9,886 | 53 |
| Without `SoftMaxHeapSize=1g` | 15,117 | 11.2 / 21.4 | 9.1 | 10,120 | 55 |
| Also 32,000 payments in progress, and a wait of 5 s (chosen) | 17,933 | 5.3 / 13.0 | 3.0 | 657 | 0 |

| Two cores, 30,000/s offered | Saved per s | p50 / p99, s | Gateway's CPU, s | Remark |
|---|---|---|---|---|
| Before, with a profiler | 30,534 | 0.79 / 3.8 | 63 | No idle time during the recovery; 25 stalls |
| 32,000 and a wait of 1 s, with a profiler | 24,762 | 6.6 / 24.1 | 81 | 23,863 repeated requests |
| 16,000 and a wait of 1 s, with a profiler | 23,011 | 8.3 / 25.2 | 68 | |
| G1 with a young generation of 768 MiB, no limit | 30,181 | 0.33 / 3.7 | 51 | Pauses of up to 277 ms, against a target of 100 ms for all that a gateway adds |
| Chosen | 30,026 | 0.70 / 3.8 | 53 | A third idle during the recovery, which took 10 s as before, because the replicas' two cores were full |

At 12,000/s on one core, the backlog of the cold start peaked at 11.5 s before, 5.6 s without the soft heap limit, and 6.0 s with both changes.

**Wrong guess.** Shedding early made it far worse: callers repeat each refused request every second, and each attempt costs both sides an upload. A request that waits as one array costs nothing.

**Cost.** A gateway saves at most 32,000 payments in each round trip of the log, and its heap may grow to 2 GB sooner. HTTP has the same limit and was not measured. Files of pacs.008 keep their own limits.

## What remains is a limit

Clearing a pause of T at a load L and a capacity C takes at least T × L / (C − L). The runs above had no spare capacity: the first offered more than the gateway could save, and the second filled the replicas' cores.
With three cores for the replicas and the load, and one for the gateway, a pause of 2.5 s gave these figures, in one run each on a busy machine:

| Rate | The core's use before | Bound, if C is the rate at 100% | Measured | Repeated requests |
|---|---|---|---|---|
| 12,000/s | 55% | 3.1 s | 4 s | 0 |
| 18,000/s | 68% | 5.3 s | 10 s | 0 |

At 18,000/s the core was full throughout, and saved about 22,500/s against an extrapolated 26,500/s. So a backlog still costs up to 15% of the capacity, which was not traced, but it no longer feeds itself.
No gateway could clear this one in 5 s, so the docs state it as a rule for sizing.
`BacklogTest` is expected to fail until the recovery takes only what queueing explains. It needs an idle machine, so CI skips it. Its only run, on a busy machine, ended in an error of the script's clean-up, which is fixed. That run had 8 slow seconds, exactly the limit, so the test may not show the bug on every machine.
