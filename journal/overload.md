# Flow control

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

## Open

- **The overload target is not met.** Fair members' p99 is above 2 s, and some seeds still decay. In
  those, replicas behind the busiest supplier fall behind and pull, and each client that moves leaves
  its backlog at one more entry replica. 16 members in committees of 4 collapsed in every version tried.
- Of 109 runs with a backlog, two fail. Seed 129 recovers in 5,041 ms; the quadrupling above fixes it, at
  the price shown. In seed 2439 a replica does not recover in 30 base timeouts on 320 ms links, as before the
  notices; the cause has not been found.
- On 320 ms links, 27 of 487 small runs take more than 5 s to recover.
- A cut takes each lane as far as some quorum holds it. When different replicas lag on different lanes, no
  one quorum holds the block, which is the likely cause of tier 2's leader changes under overload. A cut
  for one quorum has not been tried.
- Memory under overload, and a cluster that is bound by CPU, have not been measured. The one later run on
  real processes shared its machine with a load average of 70, and also decayed.
