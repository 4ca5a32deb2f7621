# Where the time goes

The main job is 300 members at 120,000 instructions/s. **It was not run at full size:** the largest hardware at hand was one guest with 32 vCPUs of AMD EPYC, 128 GiB and one virtual disk.
By the [roofline](../docs/performance.md#roofline) the job needs 195 cores and 14.7 GB/s of disk. So each column keeps one of its two dimensions.
[Performance](../docs/performance.md) has earlier runs on 300 machines.

Both ran commit `71168e48` on `networks/continental.json`, with instructions of 400 B and Zipf 1.2, three times in turn. Figures with commas are the three runs; the others are of the run with the median p99, or share saved.

| | Full rate: 12 members, 3 lanes, 120,000/s | Full membership: 300 members, 12 lanes, 1,000/s |
|---|---|---|
| Measured, after a warm-up | 20 s after 40 s | 30 s after a ramp of 50 s |
| Saved 15 s after the load | All | **42%, 45%, 57%** |
| p50 | 2.4, 1.8, 0.54 s | Of the saved ones: 28, 25, 26 s |
| p99 | **8.0, 13.6, 4.4 s** | Unbounded |
| Limit: four round trips to a quorum | 4 × 26 = 104 ms | 4 × 66 = 264 ms |
| Limit: CPU and disk | 8 of 32 cores, and 588 MB/s | Each replica has 0.107 core |
| **Phases** in ms: p50, p90, p99; mean of the slowest 1% | 18,734 samples | 120 samples, so the last two are the worst one or two |
| In the client, until its replica has the bundle | 627, 4,374, 5,665; **4,457** | 6,055, 8,372, 10,722; **18,788** |
| To the lane's leader | 43, 1,258, 2,831; 1,123 | 72, 373, 5,886; 171 |
| In the leader's queue | 176, 1,265, 2,033; 1,734 | 1,694, 8,376, 16,771; **13,672** |
| The lane's two rounds | 526, 950, 1,252; 621 | 5,117, 10,322, 10,962; 4,154 |
| Tier 2 | 500, 809, 1,549; 293 | 5,094, 6,775, 8,076; 5,178 |
| Replies | 0, 1, 48; 1 | 138, 555, 1,229; 360 |
| The client's check | 7, 25, 130; 24 | 2,255, 4,474, 10,075; 877 |
| In all; the last is the slowest sample | 2,381, 6,214, 8,042; 8,535 | 25,241, 29,275, 42,975; 43,426 |
| **Computing:** cores of the median replica, the 90th percentile and the busiest | 0.74, 0.79, 0.84 | 0.091, 0.096, 0.329 |
| The median protocol thread: running, waiting for a core, asleep | 20%, 7%, 73% | 4%, **68%**, 28% |
| The machine: computing, idle with disk requests, idle | 38%, 18%, 44% | **99%**, 1%, 0% |
| **Sending,** of a link of 250 MB/s: mean and busiest replica | 18%, 26% | 0.2%, 0.5% |
| **Disk:** written, and busy | 610, 718, 676 MB/s; **94%, 99%, 88%** | 99, 135, 110 MB/s; 15%, 28%, 21% |
| A voter's wait for its sync, of a lane's first round | **227 of 315 ms** | Not measured |
| The same in tier 2 | **128 of 189 ms** | Not measured |
| Leaders deposed without a fault, apart from presumed transfers | 2, 0, 1 | 10, 1, 2 |
| Clients that moved | 5, 1, 1 | 88, 335, 81 |

## Why the last ones were last

**At the full rate, twelve replicas wait for one disk.** It is nearly always busy, and a vote waits for the batches before it. The p50 follows the mean sync of the log: 87, 70 and 15 ms.
The backlog then waits for credit in the clients, which is half or more of the slowest instructions' time. They belong to one region in each run, or mostly so, and were scheduled within two or three seconds.
In two runs those were the first measured seconds, so a backlog of the warm-up was still draining. A replica with a disk of its own needs a twelfth of that rate, so this says little about the real job.

**With the full membership, replicas wait for a core.** The protocol thread is runnable 16 times as long as it runs. A lane's rounds and tier 2 then take 5 s each, and the queues grow until the load ends.
No region is slower than another. The busiest replica gets three times the median's CPU; whether it is a leader was not recorded. This is [bug 74](bugs/bug-74-packed-lab-regression.md).

Neither case is within twice its limit. In both, the shared machine stands in the way, and in both correct leaders were deposed ([bug 530](bugs/bug-530-overload-margins.md)).

## Method

`tierlog bench` gave the totals, `lab usage` the bytes, and `tierlog latency` the rounds and syncs. The phases are those of [`bench stages`](../docs/reference/benchmarking.md#stages-usage-and-reports),
from its trace files without the warm-up, and cover only saved instructions. Thread times are differences of `/proc/PID/task/*/schedstat`, and the machine's of `/proc/stat` and `/proc/diskstats`.
They cover the whole measured period. The round trips are from the largest region to the nearest regions that complete a quorum. The host withheld at most 5% of the CPU.
The load generator shared the machine, and lagged by up to 1.6 s at the full rate and 0.4 s with 300 members.
