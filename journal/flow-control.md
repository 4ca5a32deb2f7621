# One owner for flow control and repair

## Problem

On 300 four-core machines at 120,000 instructions/s, `95965c7` took 12 to 15 s through a paused or lying third,
with the machines mostly idle. Nine predicates meant "overloaded", and several rules added traffic when the
cluster was slow. One member could also fill a peer's disk, or exceed its quota at an entry replica 20-fold.

## What replaced what

| Before | After |
|---|---|
| `LaneWindow` with a plateau detector, `VoteWindow`, `BatchPacer` | `DeliveryRate`, used twice, and `Pacer` |
| Nine load predicates | `FlowControl`: the leaders' notices, and the machine's CPU |
| `EscalationBudget`, the CPU brake, `ByteBudget` | One repair budget, on `TokenBucket` |
| `Subscriber`, `PullDelay`, `Puller` | Neighbours' tips, `LaneRepair`, `Fetcher` |
| A stream on 1, 4 or 16 lanes, returning home, yielding to other entry replicas | One lane at a time; one bundle probes the others |

The target was half the mechanisms. Relay weights, exemptions, the stream window, notices, escalation, the forwarder
and a loss probe all remain, and the first two were not tested by removal.

Unless a figure says "real", it is one simulated run, and the p99 of the worst second. Nearly equal code often
differed by a second, and tier 2 and the client changed during this work, so only adjacent rows compare.

## Overload

100 members in 4 lanes, machines of 60 MB/s, offered 32 MB/s where about 16 fit. The leaders are the bottleneck.

| Version | Goodput, MB/s | Honest leaders deposed |
|---|---|---|
| One window for each lane, and no vote window | 3 | 53 |
| No burst allowance for a backlog; no batch while votes are late | 4 | 55 |
| A voter asks its leader only after its hub has been silent | 5 | 46 |
| Answers with uncommitted batches need repair credit | 8 | 29 |
| The same estimator again as a vote window; rates fall while a lane has a queue | 15 | 3 |

- **Our first guess was wrong.** We blamed resent bundles. Counters showed voters fetching 74 MB/s of duplicates from
  the leaders, because a header overtakes its body.
- **The vote window cannot be deleted.** Without it the whole target delay queues in the leader's uplink, and the view times out.
- **Slivers cost a tenth.** Waiting until a quarter of the vote window is free raised three seeds from 14.5, 14.8 and
  13.9 MB/s to 16.3, 15.6 and 14.6.
- With tier 2's leader on a saturated machine, one seed still saves only 9 MB/s.

## Faults are not congestion

A window that follows the delay shrinks under delaying leaders, although the machines are idle. A fixed credit does
not, but needs a configured capacity, and would flood a 20 Mbit/s link by default. We kept the adaptive window
and gave it a floor: twice the load that the lane carried before it had a queue.

| 120 slow machines | `censor` | `delay_proposals` | Throttled leaders |
|---|---|---|---|
| The rate follows the measurement | 8.0 s | 14.6 s | 13.1 s |
| The floor, a longer vote window, and notices that lapse on time | 3.7 s | 4.2 s | 6.0 s |
| Late pushes do not spend the repair budget, and duplicates count once | 3.6 s | 3.0 s | 4.5 s |

Headroom alone, at 60 members with two seeds, took the paused third from 2.8 and 2.5 s to 2.2 s, and delaying
leaders from 4.0 and 3.4 s to 2.8 and 2.4 s.

## What real machines showed

The first run on 120 machines collapsed where the simulator had not. Honest lane leaders fell under saturation,
their streams moved, and half of the lanes' bytes were copies. Eight real replicas on 20 Mbit/s links fell to 250
instructions/s after a split of 40 s, for good. There were three causes:

1. A replica that lags applies blocks in bursts, and a maximum over such samples grew to seven times the load. Now only a
   leader's own samples raise a rate at once.
2. A notice ended with its leader, so each view change made an overloaded lane look free. It now lapses by batches.
3. Each view change resent a second of every stream. A resend now skips committed bundles and halves its window.

After these, the eight replicas drained at 2,400 to 3,900/s of an offered 2,000, and the second run on 120 machines did not collapse.
The third fix had a bug that held a few streams for four target delays, which that run showed as 3.6 s after a crash.
A leader's silence after a refusal did the same, so it now answers every bundle, and a probe of a few bytes finds other losses.

## No gain

| Tried | Result |
|---|---|
| Counting late pushes, so that a bursty supplier stays bypassed | 2.8 and 2.4 s, against 2.7 and 2.5 s |
| Taking the hub role from a bypassed hub | The same p99; 10 honest leaders deposed in three runs, against 11 |
| Serving a bypassing voter directly for 4 s | The same p99; 4 deposed. Not kept, because it adds copies to a busy leader |
| Pausing a supplier that is behind the log | Duplicates in a drain rose from 15 to 18% |
| A pacing gain of 1.5 | Calmer under overload, but too slow to open a window on global links |

## Simulated result

`simulate load` on `9c33698`, with its defaults (300 members, 48 MB/s) and seed 1.

| Fault | Worst second, ms | Honest leaders deposed: lanes + tier 2 |
|---|---|---|
| `censor:even` | 2,717 | 0+0 |
| `censor:packed` | 1,222 | 0+0 |
| `crash:even` | 1,689 | 1+0 |
| `crash:lane_leaders` | 1,235 | 0+0 |
| `cut_power` | 6,415 | 12+1 |
| `delay_proposals:even` | 2,803 | 2+0 |
| `delay_proposals:packed` | 1,649 | 0+0 |
| `demand_leader_change:even` | 2,651 | 0+0 |
| `demand_leader_change:packed` | 2,071 | 3+0 |
| `end_epoch` | 1,346 | 0+0 |
| `equivocate:even` | 2,935 | 0+3 |
| `equivocate:packed` | 1,828 | 0+0 |
| `pause:committee` | 1,731 | 0+0 |
| `pause:even` | 3,017 | 1+0 |
| `pause:top_leader` | 1,571 | 0+0 |
| `slow_disk:leaders` | 815 | 0+0 |
| `split` | 12,311 | 12+1 |
| `throttle_upload:leaders` | 6,851 | 0+0 |
| `withhold_data:even` | 2,293 | 0+0 |
| `withhold_data:packed` | 3,545 | 2+3 |

## Open

- On real machines at full load, replay has become barely faster than the log. The first run caught up at 120 MB/s, so
  the suspects are the later serving budget and the way that `Fetcher` treats its refusals.
- A client whose own replica is throttled stays with it while results trickle and the log is overloaded. With
  every leader throttled, that costs 7 to 13 s at 120 simulated members.
- A drain still wastes about a tenth of its bytes on fetches that lose the race against the relay.
