# Making the load simulator explain real clusters

## Problem

For a paused third, `simulate load` gave 4.1 s where 300 machines gave 11.9 s. Its "silent" replicas were killed, so
clients left them within 100 ms and senders never queued for them. It had no connections, no signature costs, and no
end of a fault. Its default network was not the documented one.

## Calibration

The median four-core VM used 1.5 cores at 120,000/s and 2.4 at 320,000/s, tunnel included. That is 180 MB/s, in plus out,
for each further core, or 730 MB/s for the machine without its fixed costs. The first default was 480 MB/s, with a spread of a third.

**That was too generous.** On 120 VMs the median machine peaked at 130 MB/s each way, and the slowest used 2.7 cores at the base
load against a median of 1.75. The default is now 300 MB/s with a spread of 40%. With it the simulator reproduces what those
machines did after a split on `a0a2f4e`: honest lane leaders fall during the drain, and a quarter of the received bytes are never
ordered. It gives 13.4 s against a real 9.7 s. It does not reproduce the collapse when a paused third catches up (2.5 s against 14 s).

## Check against release 0.1.0

300 members of 480 MB/s, seed 1, one run each, with the simulator's copy of the old client. The simulated faults were not undone.

| Scenario | Real | Simulated | Same cause? |
|---|---|---|---|
| No fault | p50 522 ms, p99 694 ms | 594 ms, about 800 ms | |
| A third paused | 11.9 s | 7.1 s | Partly. Machines idle at 11 to 18%, and clients that wait 4 s for their hedges. **Not** the four deposed honest leaders of tier 2 |
| Delaying leaders | 14.7 s, with the lie ending after 12 s | Over 20 s | Yes. Tier 2's leader is kept, and the windows shrink on idle machines |
| Even split, 120 members: submitted at the healing | 11.2 s | 7.6 s | Partly. Commits resume at once and the drain sets the time. It peaks at 167 MB/s, against a real 123 |

The simulator is a third to 40% too fast in two rows, and does not show why honest leaders fell. The candidates that it
omits are TCP slow start on new connections, cold code in the JVM, and the tunnels' delay of a first packet. None was tested.

## Speed

The expectation was that payload bytes cost most of the time. They do not: replicas already share each batch, and hashing
and copying payloads is about a tenth. The profile is flat production code, with samples concentrated in getters that miss the cache:

| Part | Share |
|---|---|
| `Replica.poll`, including commits | 49% |
| Message handling | 21% |
| Execution | 9% |
| The CPU and network models | About 9% |

So payloads were not virtualised. Batches that are served to replicas catching up are now encoded and hashed once, and the
launcher selects huge pages and the parallel collector. The machine was too busy to measure either gain. The practical lever
is size: 60 members at half the load take about a tenth of the time.

### Compilation was half of a run

That table is of the simulator's own thread. A profile of the whole process gave that thread 47%, **the compilers 41%** and
the collector 11%. The launcher now inlines as little as a replica's JVM does. Polls also stopped recomputing a lane's
backlog, window and newest batch, and reads of the in-memory disk stopped copying. User CPU seconds, single runs on a busy
guest; traces and results are identical:

| Version | 400 small seeds | 300 members, `pause:even` for 3 s |
|---|---|---|
| `f474319c` | 219, with the profiler | 135 |
| Less inlining only | Not run | 102 |
| Cheaper polls and reads only | 197 | Not run |
| Both | 150 | 95, with the profiler |

A young generation of 1.5 GB without survivor spaces gained nothing (100 s against 102). **Wrong guess:** that polling idle
lanes was a large part. Without the work that their messages cause, the other committees' lanes took about 2% of the thread,
so they have no dirty flag.
