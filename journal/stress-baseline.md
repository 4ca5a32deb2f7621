# The baseline of `bench stress`

Flow control and failover are to be redesigned, and the evidence against release 0.3.0 came from one-off scripts with
one run each. [`bench stress`](../docs/reference/stress.md) makes those conditions one command. Commit `0975f69a` is the
release (`2df30fc`) with only that command added, and a counter of failovers in the SDK. Compare later builds with it.

## Design

- **Figures come from the history file,** not from new fields of `bench`. The cases need different slices, by member, by
  scheduled second and by completed second, and the history is written anyway for its check. The cost is that the
  per-member windows and the backlog are not yet available from merged shards on several machines.
- **Two runs for each case,** because followers and faults belong to a whole run, and "1.5 times normal" needs the normal
  latency of the same lab and seed.
- **The lab's parameters are those of one core for each replica.** My first version let the lab derive them from the
  machine. With four cores each, the linger is 25 ms and a member may send 320 bundles a second, so six members at 300/s
  showed nothing: p99 was 634 ms against 601 ms. With one core the limit is 160/s.

## Overload and traffic

Three runs of `0975f69a` with seed 1, on a 32-core AMD EPYC virtual machine with the emulated continental network. Cases
ran side by side on separate CPUs: 20 for `links-300`, 12 for `cpu`, and 8 for each of the others.

| Case | Normal p99, ms | p99, ms | Goodput, /s | Honest leaders deposed | Failovers |
|---|---|---|---|---|---|
| `overload/links-20` | 741, 775, 775 | 9,748, 6,730, 4,821 | 2,194, 1,683, 2,613 | 10, 12, 20 | 139, 126, 184 |
| `overload/links-300` | 713, 735, 705 | 2,353, 1,605, 1,930 | 59,110, 57,458, 57,725 | 0, 1, 0 | 5, 6, 6 |
| `overload/disks` | 713, 712, 682 | 5,267, 4,768, 5,943 | 3,953, 4,579, 4,011 | 13, 21, 16 | 22, 16, 19 |
| `overload/cpu` | 1,737, 1,011, 1,183 | 3,299, 1,604, 1,669 | 31,343, 39,169, 43,837 | 1, 0, 0 | 9, 11, 5 |
| `traffic/followers` | 713, 701, 715 | 14,090, 11,526, 8,249 | | 0, 2, 0 | 6, 3, 4 |
| `traffic/large-instructions` | 733, 718, 694 | 1,754, 1,863, 1,711 | | 1, 1, 1 | 1, 1, 1 |
| `traffic/small-bundles` | 560, 565, 548 | 6,345, 6,463, 6,541 | | 0, 0, 0 | 12, 13, 12 |

- At 20 Mbit/s, 112,885, 116,858 and 142,897 instructions had no receipt 120 s after the load ended. Every other run
  saved all. No run violated P1 to P3.
- The followers got 74, 74 and 73% of the spare bandwidth.
- The links of 300 Mbit/s do not collapse during the overload, but one run drained at only 33,232/s after it.
- The generator lagged by 986 and 624 ms in the first runs of `links-300` and `cpu`, and by at most 82 ms in the others,
  so those two overstate the latency.
- `overload/cpu` is not idle at its normal load: three CPUs are still compiling after the warm-up.

## Failures

28 replicas at 20,000/s on all 32 cores. `0975f69a` alternated with `5c8a88e4`, which has protocol version 4, the roll
call at every cold start, the new ledger state and the split core. Every instruction was saved, no run violated P1 to P3,
and no honest leader was deposed while a third was paused.

| Figure | `0975f69a` | `5c8a88e4` |
|---|---|---|
| Normal p99 before the paused third, ms | 599, 546, 541 | 588, 530, 562 |
| `fault/third-paused`: worst second's p99, ms | 2,148, 2,181, 2,085 | 2,232, 2,118, 2,159 |
| The same: p99 30 s later, ms | 668, 586, 600 | 591, 583, 574 |
| `fault/power-cut`: backlog after all listen, s | 20.3, 11.7, 10.0 | 12.2, 10.1, 18.7 |
| The same, after the return of power, s | 30.3, 19.6, 16.9 | 19.5, 17.6, 26.4 |
| The same: p99 30 s later, ms | 873, 730, 743 | 613, 777, 812 |

The host withheld much CPU in the baseline's first run, whose normal p99 before the power cut was 9.3 s. The later
build's 18.7 s is not explained. With that spread, these runs show no difference between the builds. A power cut starts
28 cold JVMs on 32 cores, so it overstates what separate machines would take.
