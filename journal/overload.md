# Flow control

This is the design of release 0.1.0. [One owner for flow control](flow-control.md) replaced it.

## Problem

A fixed lane window of 96 MiB in all holds ten seconds of work on a cluster that orders 10 MB/s. Fair
queueing at the leader cannot help a quiet member if the queue is in the window behind it. A starved
cluster also left 18 GB on disk for 1.6 million receipts, against 7.8 GB for 2.4 million when healthy.

## Decisions

- **The window follows the ordered rate.** A lane may have in flight what it had ordered in one target
  delay. That needs no estimate of the base latency, and every replica can compute it, so all can tell
  congestion from censorship. We considered additive increase on measured latency, and did not build it:
  a leader change in tier 2 looks like congestion, and would cut the rate just when a backlog must drain.
- **The leader admits only what continues a stream.** Remembering only the refused sequence was wrong: an
  earlier duplicate cleared the mark, gaps were ordered and dropped, and the entry replica waited for a timeout.
- **A refused stream limits what it has in flight.** Otherwise each refusal resent the whole backlog.
- **The resend timeout follows the fastest lane,** up to three times its base.

## What the simulator said

One seed, with two streams of 96 KiB instructions after a power cut, took this long to save new instructions:

| Version | Time |
|---|---|
| Window from the ordered rate, minimum 1 MiB; a stream's limit grows by a quarter | 6.8 s |
| The limit doubles | 8.5 s |
| Only contiguous bundles are admitted, and a backlog goes in bursts | 6.5 s |
| Congestion is remembered, and a quickly ordered lane gets up to twice its window | 5.4 s |
| Minimum 2 MiB | Under 5 s |

Congestion had been sampled at each commit, which is exactly when a full window has just drained.

## A window that grows on slow links

The window above could not grow while ordering took over 802 ms, and its floors added up to 48 MiB,
which is seconds of work on a slow cluster. Its successors were compared in a queue model: 12 lanes, one
bottleneck, a fixed delay, blocks every 100 ms. `LaneWindowTest` keeps that model.

| Design | Result at twice the capacity |
|---|---|
| A hard window from the peak rate, with a target of 1.2 times the lowest recent delay | Delay up to 3.6 s: the queue raised its own target. Whole windows left in bursts, and 96 MB/s did not fit at 1.5 s |
| Paced, with the target from a probe after each reduction | p99 2.6 to 3.1 s, for the same reason |
| Paced, window = mean rate x target; the target rises after any long run of late batches and decays | p99 1.35 s, but on a slow path each decay cut the rate again |
| The same, but it rises only if the rate fell and the delay did not (kept) | p99 1.25 to 1.3 s at 5 to 100 MB/s, with all of the capacity |

The first seconds of an overload still reach 2.3 s. A step from idle to 96 MB/s on 320 ms links queues
for 6 to 10 s.

## Twice the sustainable load

The model hid the real problem. With a bandwidth limit, 16 real replicas fell from 4,000/s to under
250/s when offered 10,000/s. We first blamed the emulator, in which one 128 KiB write held the whole
link. It now shares by packets, and the collapse stayed. The simulator then got the same limit.

The figures below are from the simulator: 28 members, 4 committees, continental links of 80 Mbit/s, Zipf
1.2, 10 MB/s offered for 25 s. At 5 MB/s the p99 is 670 ms. Each is one run of seed 1 unless it says
otherwise, and small changes move them a lot. Fair members offer at most 1/28 of 5 MB/s.

| Version | Saved in the last 5 s | Fair p99 then |
|---|---|---|
| No timeouts at entry replicas, and clients that never move: the ideal | 6.3 MB/s | 1.5 s |
| Notices and the batch limit, resends within their budget, no limit on first copies | 2.4 MB/s | 10.5 s |
| A stream's limit follows its delay under overload | 5.0 MB/s | 6.0 s |
| A notice extends the censorship watch, which ends false leader changes at the onset | 5.6 MB/s | 3.2 s |
| The leader's queue holds a whole window, and streams aim higher, so that the queue shares | 5.3 MB/s | 2.2 s |
| Streams slow down only when batches are late, not for a burst | 6.1 MB/s | 2.4 s |
| The same with a batch limit of at least 512 KiB | 3.2 MB/s | 11.1 s |
| Lateness ends as soon as the delay drops, which a backlog needs (kept) | 5.4 MB/s | 2.5 s |
| Kept version, seed 4 | 3.4 MB/s | 7.7 s |
| Kept version, with limits that quadruple after an overload: seeds 1 and 4 | 4.0 and 2.9 MB/s | 4.6 and 10.0 s |

- **A follower cannot see overload.** A batch's wait in the leader's uplink, or in the follower's own
  socket, comes before the follower's clock starts. It saw a short delay and a lost bundle. Hence the notice.
- **Overload and a backlog want opposite things.** A credit that only ordered bytes earn, with an overload
  state that lasted eight targets, held 5.7 to 6.7 MB/s with fair p99 of 1.6 to 2.5 s on two seeds. But 9 of 86
  runs with a backlog after an outage then missed their recovery bound, so it was dropped.
- **No gain:** home lanes by member, a timeout from the median lane, a smaller earning rate for resends,
  and slower smoothing or pacing under overload.

## Backfill

`BackfillLoadTest` wipes one of 14 replicas under 2 MB/s. The others' p99 is 422 ms before, and 449 ms
while it votes and backfills. It is 988 ms while the replica is absent, and a first version of the test
compared with that, which would have hidden any slowdown.

## Windows that follow acknowledgements

`615a45d` replaced the resend budget and four other limits by one rule: each hop keeps outstanding only what the next
has recently taken. Its own gain was not recorded. It is the "before" of everything below.

`simulate load` then looked stable, because its clients did not hedge. Once they hedged like the SDK, it showed what real
clusters had. After a split, hedges forwarded 50 MB/s for a load of 1.2 MB/s. On 300 overloaded VMs, leaders had
received 7.5 MB/s of bundles for each 3.2 MB/s that they batched.

## Backlogs

| Cause | How we knew | Change in `e410176` |
|---|---|---|
| A new view's vote window began at a quarter of the lane's rate | Proposed bytes by quarter second | It begins at the lane's recent rate |
| A new epoch's lane windows began from nothing | Lanes proposed 22 to 31 of 48 MB/s for 1.5 s | Windows, rates and the relay exemption carry over |
| Every client hedged when the whole log was late | The forwards above | A replica's status says so, and the client does not hedge |
| A window that a partition had dropped looked like one in a congested queue | On 16 real replicas, a few streams took 6.8 s and the rest 3 s | A tail loss probe |

The figures are the p99 of the worst second, with seed 1 unless there are two.

| `simulate load` | Before | `e410176` | `cab7fc0`, with other changes |
|---|---|---|---|
| 300 members, 48 MB/s, `KILL_LANE_LEADERS` (mainly the vote window) | 2.9 s | 2.0, 2.0 s | 2.3 s |
| The same, `END_EPOCH` | 4.3 s | 2.8, 2.8 s | 2.8 s |
| `KILL_LANE_LEADERS` at a capacity of 130 MB/s, where p99 is 1.6 s without a fault | | 3.2, 3.2 s | |
| `END_EPOCH` at that capacity | | 4.1, 5.0 s | |
| 100 members, 1.2 MB/s, a capacity of 30 MB/s, `HEAL_SPLIT` (mainly the hedges) | 7.7 s | 4.8 s | 4.2 s |

No run at the lower capacity lost a further leader. Eight seconds after the fault, p99 was 1.7 s and 3.0 s.

Real processes shared six cores of a busy machine with the load generator, at 3,000/s on emulated continental links.
Each figure is one run.

| Fault | Figure | Before | After |
|---|---|---|---|
| Split of 10 s, 16 replicas of which 4 are dead | Slowest instruction of the first 2 s | 5.2 s | 7.9 and 7.7 s without the probe; 3.5 and 4.6 s with it |
| Power cut, 8 replicas | First receipt to the end of the backlog | 5.8, 2.7 s | 5.1, 3.7 s |
| Power cut, 16 replicas | The same | 7.3 s | 10.3, 12.5 s |

Hedges had been repairing the lost windows, so suppressing them was a loss until the probe existed. The power cuts
show no gain. In the last run with 16 replicas the cores were never idle, and the restart alone took 24 s, so those runs
mostly measure cold JVMs. They do not rule out a loss.

| Tried | Result |
|---|---|
| Shares in proportion to the queue, for a view's first two resend timeouts, so that the busiest member does not bear the whole backlog (in `e410176`, removed by `0b819bd`) | No gain. With and without: 2.0 and 2.0 s for killed leaders, 2.8 and 3.0 s for an epoch; at the lower capacity 3.2 and 2.6 s, and 5.0 and 4.8 s |
| A target delay of 1.15 timeouts instead of 1.5 | Fair p99 under overload at 300 members fell from 2.9 to 2.6 s. Not kept: with a third dead, ordering often takes longer than that target |
| Forgetting the flights of an abandoned branch, whose age makes a new view's first batches look late | The worst stressed seed recovered in 5.2 s instead of 5.6. Not kept: fair p99 under overload was 3.1, 1.6 and 3.4 s in that build, and we did not isolate why |

## Twice the sustainable load, without hedges

100 members in 4 committees keep up with 45 MB/s at the default capacity, and one seed of two with 50 MB/s. The table is
for 90 MB/s and 10 s, with seeds 1 to 3.

| Code | Saved | Fair p99 |
|---|---|---|
| `dca6d22` | 51.4, 51.4, 49.5 MB/s | 2.1, 1.6, 2.0 s |
| `cab7fc0` | 49.8, 50.1, 49.8 MB/s | 2.7, 1.8, 2.4 s |

300 members with half the default capacity saved 28 of 48 MB/s with no leader change, and a fair p99 of 2.9 s.

16 real replicas in 2 committees, on links of 40 Mbit/s, were offered 7,000/s for 90 s. They saved about 3,200/s
to the end. The eight members within their share had a p99 of 2.1 to 2.6 s. Mean resident memory went from 252 to
473 MiB, and still rose by 14 MiB in the last 10 s.

## Open

- **Fair members miss 2 s under overload.** Most have 1.5 to 1.9 s. The worst are lane leaders, whose own replica is
  saturated, and members near their share. `FlowControlTest` therefore asserts 3 s. At 300 members the target delay
  alone is 1.8 s.
- **Level memory is not shown.** Each queue has a bound, but no run lasted until resident memory stopped growing.
- **An epoch change discards about 0.75 s of batches,** which then need spare CPU. Avoiding that means ordering the old
  lanes' batches while the new lanes start.
- **A saturated leader of tier 2 is not relieved** by smaller windows. With 100 members at a capacity of 30 MB/s, where we
  estimate that its messages alone take three quarters of that, overload still cost two leaders and a fair p99 of 4.3 s.
- An entry replica keeps resending an abandoned hedge's bundles until they are ordered or expire.
- A cut takes each lane as far as some quorum holds it, so no one quorum may hold the block. A cut for one quorum has not
  been tried.

## Catching up with a busy log

On two-core VMs, a replica that fell 16 blocks behind received 80 to 115 MB/s of a log of about 50 MB/s, and fell further
behind. The simulator showed it only with many slow replicas at once. We paused 16 of 72 for 4 s at 48 MB/s, and counted
the pulled bytes that one of them held already, over the next 11 s (one seed).

| Change, each on top of the last | Duplicates |
|---|---|
| Wait for a pending answer; a peer that is behind sends nothing | 493 MB, and the lag grew as before |
| A duplicate or late answer neither moves the resume point nor starts a request; no second source for a lane that is not the blocker | 224 MB |
| A saturated machine waits for a pending answer outside catch-up too | 210 MB |
| Take the queued pushes before pulling | 115 MB, and the lag closed in 10 s |

Our first two guesses were thus not the cause. The end of each slower source's answer started a new request, so parallel
transfers never ended. `CatchUpLoadTest` gives 8.2% duplicates with only the first guess, and 3.4% now.
