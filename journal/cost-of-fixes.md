# What the fixes of 0.3.0 cost together

Twelve replicas in three committees ran on one 32-core AMD EPYC guest with `networks/continental.json`. After a warm-up of 10 s at 20,000/s,
`bench` offered 60,000/s for 20 s. The two commits ran alternately, and every instruction was saved in each run.

| Commit | p50, ms | p99, ms | CPU time of the whole run, s |
|---|---|---|---|
| `fff5327` | 355, 413, 346 | 2,140, 3,334, 512 | 534, 524, 555 |
| `9ef4d95c` | 373, 350, 358 | 515, 735, 929 | 568, 571, 580 |

The fixes take 7% more CPU time. The host delayed the guest's CPUs in five of the six runs, so the p99 shows neither a gain nor a loss.
Nothing was measured again on many machines.
