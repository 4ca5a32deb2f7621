# Where the time goes in release 0.5.0

These figures are the starting point of the core's redesign.

## One machine

`benchmarks/fault-latency` ran on the release with only the lab's new faults added (`1b58eef9`): 28 members in 4 lanes at 10,000/s, on the emulated continental network, on a quiet 32-core AMD EPYC machine.
Every instruction was saved, and every history passed. [Benchmarking](../docs/reference/benchmarking.md#faults-on-one-machine) defines the rows.

| Row | Three runs, ms | Limit |
|---|---|---|
| `normal`: p99 | 457, 470, 429 | |
| `normal`: p50 | 361, 361, 335 | |
| `outcome/busy`, after a warm-up of only 30 s | **1,219**, **339**, **743** | 250 |
| `outcome/quiet` | **2,077**, **1,295**, **1,435** | 250 |
| `third/pause` | 1,375, 1,375, **1,520** | 1,500 |
| `third/throttle_cpu` | 903, 730, 685 | 1,500 |
| `third/random` | 1,838, 1,900, 1,537 | 2,000 |
| `third/stall` | **2,067**, 1,732, **2,189** | 1,800 |

- The rows `third/crash`, `slow-leaders`, `round-trips` and the lies were not part of these runs.
- A replica used 0.72 to 0.77 cores without a fault, so 21 of the 32 cores were busy. A design that needs a third more CPU saturates this machine.
- A paused third costs its worst seconds at the start. While it lasts, p99 is 0.7 to 0.8 s, and its return adds about 0.1 s.
- Under stalls, the worst seconds come at any time, and 7 to 10 leaders change in 20 s.

### Choices in the benchmark

| Choice | Why |
|---|---|
| Rows share a lab | A new lab costs over a minute, and a row 20 s. The price is that a row starts with the last one's leaders: after `third/pause`, p99 stayed near 570 ms in two runs |
| `check history --all-logs` | `third:busiest` follows the leaders, so more than f replicas lie during a run. Ignoring all of them would leave too few logs |
| `throttle_cpu` and `stall` send signals | They need no root, unlike a control group. A sync that has begun still ends, as on a busy host |
| `delay_work` raises its delay until it is deposed | A liar that is tuned to constants becomes harmless when they change. In the simulator, at 28 members, its worst second was 4.4 s, against 1.6 s for `delay_proposals` |

## 300 machines

One run of `829740ec` on 300 four-core VMs in 12 committees, with real delays and loss: five regions, round trips of up to 138 ms, an MTU of
60,000 B. Instructions had 400 B, and members followed Zipf 1.2. All 26.9 million had a verified receipt. The stored logs were not compared.

**Two of the ten load generators missed the start,** because scanning the trace took them over 65 s. The load was therefore 74% of the
plan: 89,000/s instead of 120,000/s. Every miss below would be larger at the full load. The host withheld 0.1 core from the median VM, 0.9
from every tenth and 2.3 from the worst. Phases come from one instruction in 1,024, on corrected clocks.

### Without faults

The limit is the network's. From the best region, a quorum is 24 ms away, and the farthest tenth of the clients 90 ms. Today's four
rounds in series therefore need a p99 of about 190 ms, and two rounds 140 ms.

| Load | 15,000/s | 89,000/s | 177,000/s | 295,000/s |
|---|---|---|---|---|
| **p50, p99 in ms** | 353, 468 | 444, 784 | 499, 746 | 901, 2,995 |
| Phases: p50, p90 and the mean of the slowest 2% | | | | |
| In the client | 25, 67, 70 | 26, 68, 43 | 18, 63, 37 | 57, 1,618, **2,097** |
| To the lane's leader | 11, 32, 34 | 15, 51, 103 | 13, 35, 38 | 20, 52, 30 |
| In its queue | 26, 47, 34 | 29, 55, 91 | 26, 47, 44 | 30, 58, 41 |
| The lane's two rounds | 74, 88, 73 | 102, 149, **272** | 124, 156, 184 | 211, 310, 259 |
| **Tier 2** | 204, 246, 254 | 250, 292, 273 | 296, 359, **421** | 435, 593, 545 |
| Of which, as means: the wait for a block, and the two rounds | 35, 59, 72 | 49, 68, 83 | 43, 87, 109 | 68, 127, 153 |
| Replies and the client's check, p50 | 3 | 6 | 4 | 7 |
| A voter's work in ms: the median machine, the 90th percentile, the last | | | | |
| Checking a batch | 4, 6, 39 | 13, 24, 38 | 19, 30, 47 | 41, 61, 102 |
| Syncing it | 4, 8, 73 | 8, 16, 60 | 12, 25, 101 | 24, 49, 114 |
| Checking a block's header | 7, 10, 77 | 9, 14, 45 | 10, 16, 83 | 15, 24, 363 |
| Syncing the block | 4, 6, 75 | 4, 10, 48 | 6, 15, 79 | 10, 28, 135 |
| The median machine | | | | |
| **Computing: the replica's cores** | **0.92** | 1.08 | 1.38 | 1.56 |
| Of which the protocol thread; signatures and hashes of bundles | 0.41; 0.20 | 0.34; 0.32 | 0.38; 0.40 | 0.34; 0.51 |
| The protocol thread waits for a core | 0.02 | 0.06 | 0.15 | **0.30** |
| The whole VM, with its tunnel, of 4 cores | 1.3 | 1.6 | 2.2 | 2.7 |
| Sending, MB/s | 7 | 39 | 80 | 132 |
| The disk is busy | 8% | 9% | 13% | 16% |

**The machines mostly wait, so change how they coordinate.**

1. **A round takes 2.5 to 6 times its 24 ms.** Checks, syncs, hubs and queues stand in series in each of the four rounds, and they grow with
   the load although over a core is idle. Bulk work delays the thread that votes.
2. **Nearly 0.9 core is spent before any load.** An instruction adds only about 2.4 µs. That fixed cost is probably also what sinks the packed lab
   and the 992 members.
3. **The last ones were last in their lanes, probably because of a slow leader.** Three lane leaders sat on hosts that withheld over 1.4 cores. Their first rounds took 80 to
   119 ms, against 52 to 67 ms. They kept the lead, and their traffic. The client's region hardly mattered: p99 was 726 to 790 ms in each.
4. **At 295,000/s the tail is one client.** The generator of the busiest member, which alone sends 100,000/s, lagged by 1.8 s. The other generators
   had a p99 of 0.7 to 1.3 s. Whether the SDK, the credit or the generator is the limit was not traced.

### With faults, at 89,000/s

| Fault | Worst second's p99 | While it lasts: p50, p99 | Where the time went |
|---|---|---|---|
| Tier 2's leader pauses | 1.6 s | | The log stands still for about 0.7 s |
| A third pauses, with every leader | 3.3 s; **3.8 s when it returns** | **0.88 s, 1.5 s** | Each round needs the slowest live replica: 170 and 116 ms in a lane, 192 and 213 ms in tier 2. The farthest region is 90 ms away |
| A third withholds data | 2.4 s | 0.5 to 1.6 s, 1.0 to 2.3 s | Tier 2 changes its leader three times, and twice stands still for over a second |
| A third delays proposals | 2.6 s | 0.75 s, 1.4 s | As for the pause |
| An even split of 10 s | **The backlog is gone 8.2 s after the healing** | | It takes 3 s to reach 290,000/s, and stays there with 1.3 cores idle. Twelve leaders change |
| A power cut of 3 s | **21.6 s after the power returns** | | The first receipt comes after 5 s. The log then carries only 130,000/s for ten seconds, with 1.5 cores idle |

- **Returning replicas hurt more than leaving ones.** For six seconds they catch up at over 100 MB/s, while the quorum still needs every
  other replica. Lanes' validators sent over 150 timeout votes for "a commit is late" in that time, and eight leaders changed.
- **After the power cut, three leaders of tier 2 were deposed,** mainly for a batch's inclusion deadline. A lane's certificate waited 860 ms for a block.
  The compilers took up to two cores in the first five seconds, and 0.4 afterwards.
- **A backlog waits in the clients,** for credit: 4 to 7 s of the oldest instructions' 11 to 13 s, which includes the outage.
