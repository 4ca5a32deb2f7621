# Bug 73: the 5 s and the 2 s are missed against faulty leaders

**Found by** the project's own [fault runs](../../docs/reference/fault-results.md). **Partly fixed** by the [view timer](../view-timer.md), which halves the time to replace a paused leader or a throttled lane leader.
Twins and a throttled leader of tier 2 still cost over 2 s. [Credits and hedging](../credits.md) has figures from real processes. The figures below predate it, and none is from real machines.

**How it shows,** as the worst second's p99 of 14 simulated members in 2 lanes:

| Fault | Load and capacity, MB/s | Seeds from 1 |
|---|---|---|
| None | 8, 50 | 1.1, 0.7, 0.7 s |
| `twin:even` | 8, 50 | 3.3, 4.1, 11.3 s |
| `withhold_data:even` | 8, 50 | 2.7, 1.5, 1.9 s |
| `pause:even` | 2, 400 | 2.0, 2.2, 2.1, 2.1 s |
| `throttle_upload:leaders` | 2, 400 | 3.5, 2.4, 2.7, 2.2 s |

The 6.0 s of `withhold_data` was not reproduced, here or with 28 members (1.8 to 2.2 s).

**Where the time goes.** With throttled leaders at 6 of 50 MB/s, the worst second has 4.6 s. The lanes replace their leaders after 0.9 and 1.3 s. Tier 2's leader still commits
four to eight blocks a second, and is replaced only after 3.6 s. From 2 s on, the backlog saturates the busiest replica. No honest leader is deposed, and 3% of the bytes are duplicates.
That leader fetches no batch, and still commits at least every 0.4 s. Replacing a slow leader sooner needs tighter timeouts, with the obstacle of [bug 62](bug-62-limits-against-coalitions.md).

At 48 MB/s with 60 members (seed 1, with the fixes of [bug 56](bug-56-overload-feeds-itself.md); in brackets, before them):

| Fault | Worst second | Where the time goes |
|---|---|---|
| `pause:even` | 2.2 s (2.2) | The timeout takes 0.8 s and the view change 0.1 s. Instructions that were 0.4 s old then start again, with a quorum that needs the most distant members |
| `twin:even` | 4.9 s (4.2) | Two lying leaders in a row stop tier 2 for 1.7 s. The busiest member leaves its lying replica only after 3 s, and bundles are then forwarded at twice the load |
| `throttle_upload:leaders` | 3.8 s (4.4) | Not traced at this size |
| `delay_proposals:even` | 5.1 s (10.4) | Fourteen lying leaders are replaced |
| `withhold_data:even` | 2.6 s (2.5) | No regression shows. With 120 members it is 1.8 s |
| `end_epoch` | 1.1 s (1.1) | The 2.2 s of 300 real machines does not show |

**Attempt: tighter limits.** The order deadline was 716 ms instead of 1,178, and a commit was slow after 408 ms instead of 562. With 14 members and three seeds, throttled leaders
then cost 3.6 to 4.0 s instead of 3.9 to 4.0 s. Twins and a paused third cost the same as before, and each deposed an honest leader once. It was not kept.

**Fixed: a new client's resends.** Behind three censoring entry replicas, a busy client without any result repeated only 1 MiB at first, and needed 7.3 s. Until its first result it now repeats at
its offered rate, and needs under 7 s (`SubmitFailoverTest.eachCensoringReplicaCostsANewClientOneTimeout`). Its first move can thus repeat its whole window. The rest is three timeouts of 2 s.

**Tests,** all expected failures: `TimeBoundTest.instructionsAreSavedWithinTwoSecondsWhileLeadersAreThrottled` and `instructionsAreSavedWithinTwoSecondsAgainstTwins`, and
for censoring entry replicas `SubmitFailoverTest.threeCensoringReplicasCostLessThanFiveSeconds`.

## What remains at `e5797f3b`

[Lying hubs](../lying-hubs.md) and [throttled lane leaders](../throttled-lane-leaders.md) were two further causes. [Three lies](../fault-runs.md#the-worst-honest-member) still cost an honest member
over 3 s. In simulations of 120 members, on that build and those just before it, the time goes to routing and to tier 2:

| Lie | Cause |
|---|---|
| `twin:even` | Tier 2 stalls for over a second, during which nothing is hedged. Two twin leaders keep their lanes, and ignore half of the members. A hedge from one often goes to the other, and each costs a second |
| `twin:packed` | Not traced |
| `censor:packed` | Two censoring leaders of tier 2 in a row, each for an order deadline |
| `censor:even` | One such leader, and then the lanes' inclusion deadline: their leaders are replaced after 3 s |
| `delay_proposals:even` | Tier 2's leader commits in bursts and stays, which makes the median 1.5 s. One lane's leader change adds the rest |

At that commit, `LyingLeadersTest` with censors takes 5.3 s instead of at most 5, and 4.5 s before the changes to repair. The slowest stream is hedged from one censoring lane to a second and back,
waits there for a second lying leader, and only then reaches an honest one.

## What remains at `a2651b43`

Bugs 820 to 823 were four further causes. [The last seconds of a failover](../failover-tails.md) has their gains, and the causes of what is still missed.

Hedging during a stall, an earlier backoff, a schedule without the leader region and a resignation without hubs were [measured and not kept](../failover-attempts.md).
