# What the fixes of 0.3.0 cost together

Twelve replicas in three committees ran on one 32-core AMD EPYC guest with `networks/continental.json`. After a warm-up of 10 s at 20,000/s,
`bench` offered 60,000/s for 20 s. The two commits ran alternately, and every instruction was saved in each run.

| Commit | p50, ms | p99, ms | CPU time of the whole run, s |
|---|---|---|---|
| `fff5327` | 355, 413, 346 | 2,140, 3,334, 512 | 534, 524, 555 |
| `9ef4d95c` | 373, 350, 358 | 515, 735, 929 | 568, 571, 580 |

The fixes take 7% more CPU time. The host delayed the guest's CPUs in five of the six runs, so the p99 shows neither a gain nor a loss.

## Through faults

The same kind of guest ran 28 replicas in four committees. After 9 s at 10,000/s, `bench` offered 20,000/s for 20 s, with `crash leader:top_layer` at 3 s for 1 s
and `pause third:even` at 14 s for 5 s. Each pair of commits ran alternately on its own guest, and all 398,561 instructions were saved in each run.

| Commit | p50, ms | p99, ms | CPU time of the whole run, s |
|---|---|---|---|
| `fff5327` | 497, 459, 475 | 1,599, 1,504, 1,641 | 942, 855, 872 |
| `d05e2218` | 531, 506, 520 | 1,680, 1,513, 1,981 | 911, 921, 913 |
| `fff5327` | 488, 457, 486 | 1,786, 1,739, 1,793 | 927, 842, 897 |
| `cb540218` | 534, 495, 490 | 1,798, 1,918, 1,793 | 907, 883, 873 |
| `fff5327` | 559, 712, 515 | 1,673, 2,236, 1,871 | 982, 900, 892 |
| `d0f37cab` | 805, 665, 576 | 2,000, 1,782, 1,716 | 988, 959, 949 |

By the medians of the three pairs, p50 rose by 10%, 2% and 19%, and p99 changed by +5%, +1% and -5%. The CPU times overlap. The last pair's host was noisy.

Nothing was measured again on many machines.
