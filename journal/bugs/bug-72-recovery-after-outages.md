# Bug 72: the 5 s is missed after outages

**Found by** the project's own [fault runs](../../docs/reference/fault-results.md), and a model tester's power cut. **Partly fixed.** All figures here are simulated, and predate the credits and the [view timer](../view-timer.md).
What remains after a power cut is traced in [warm-start.md](../warm-start.md), [fast-start.md](../fast-start.md) and [packed-lab-restart.md](../packed-lab-restart.md).

## The seven seeds, traced on `fff5327`

| Seed | Recovery | Where the time went | Change |
|---|---|---|---|
| 11244, 29007, 29684 | 5.6, 5.2 and 13.4 s | An epoch began just after the healing, and its first leader was down. Validators waited out its grace period: 1.0 s, or 2.2 s on the last seed's slow network. Backlogs of 9 MB for each client followed, in two seeds through another epoch change | Validators contact an epoch's first leader, and complain at once if it refuses. `simulate` reports no refusals, so only real transports gain |
| 26128 | 6.5 s | After the liars had stopped, the lane stayed at one bundle per batch for 3 s. Its congestion limit grew by a tenth each second | After twelve round trips without a queue, it doubles every six |
| 98260 | 6.0 s | The quorum needed a replica that had missed a change of configuration. It asked one random member every 1.4 s, and got no block for 4.9 s | It asks three peers at once (bug 161) |
| 96073, 96675 | 6.0 and 5.6 s | The quorum needed a new member, which replayed eight and six epochs in 4.4 and 3.4 s. In 96675 it asked the same dead peer again in a new epoch, and then waited 1.2 s for a dead first leader | Only the first row's. A replica counts as failed until it has caught up; see [bug 61](bug-61-membership-change-halts.md) |

## After a split

| Defect | Fix |
|---|---|
| The first new leader was deposed too, because connections reopen over about a second | Twice the grace, unless it is silent |
| A bundle that the split had lost counted as censored. It went to the whole committee, and its stream moved | A probe finds the loss as soon as the log runs |
| With the first order, every stream sent half a lane window: 210 MB in a second in which 32 MB were proposed | A long backlog gets no burst allowance. That second then had 88 MB |
| At a light load, lanes ran far ahead during the split, and the other half had to fetch it all | See [bug 56](bug-56-overload-feeds-itself.md) |

**Tests.** `LaneLeaderTest.firstLeaderOfAnEpochIsReplacedAtOnceIfItRefusesConnections` and `.bundlesThatASplitHasLostAreNotEscalated`;
`PacemakerTest.onlyTheFirstLeaderAfterAnOutageGetsMoreGraceUnlessItIsSilent`; `CongestionLimitTest.recoversWithinFiveSecondsOnceTheQueuesAreGone`.

**Cost.** A liar that leads first after an outage can stall for one more grace period. With 24 members at 0.4 MB/s, the worst second after a split or a power cut
has 1.2 to 2.1 s instead of 1.1 to 2.0 s, since the vote window starts smaller.

## Open: the backlog at full load

None of this shortens a full backlog. 36 members in 4 lanes at 48 MB/s need 12.6, 8.9 and 11.6 s after a split of 10 s (seeds 1 to 3; seed 1 had 11.9 s). Their leaders' CPU
limits the drain to about 100 MB/s, so the 480 MB alone take 4.8 s. The fair queue also serves the others' new instructions before the busiest member's old ones.
120 members in 12 lanes need 9.3, 8.9 and 7.4 s, against 8.7, 7.8 and 7.7 s before these fixes. Three seeds do not show whether that is a cost.

| Attempt, on an intermediate build | Worst second, s |
|---|---|
| That build | 14.3, 8.8, 10.0 |
| No complaint counts until 2 s after the healing, so that no leader changes. This bounds the gain of any rule that keeps leaders through a split | 15.0, 8.6, 9.9 |

Such a rule would also delay the replacement of a leader that is really dead, so a split still replaces each leader that it cuts off from its quorum.
Meeting the bound needs a drain at over three times the load, or clients that refuse instructions during an outage instead of queueing them.
`TimeBoundTest.instructionsAreSavedWithinFiveSecondsAfterASplit` is the expected failure. In its seed 3, the busiest replica's CPU is saturated from 2 s after the healing on, under 2% of the bytes
are duplicates, and the log saves 9 MB/s. The backlog of 60 MB alone thus takes over 6 s.

**Not traced:** the cold JVMs after a power cut, and damage that is found only after a replica listens. Nothing was measured again on real machines.

## On machines

On 120 machines, `ee75413c` needed 6.6 s after a split and 8.5 s after a power cut. [The last seconds of a failover](../failover-tails.md#what-is-still-missed-and-why) has the causes.

Other queue weights, and rates that do not fall after a restart, were [measured and not kept](../failover-attempts.md#after-an-outage).
