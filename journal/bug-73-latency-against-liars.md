# Bug 73: the 5 s and the 2 s are missed against faulty leaders

**Found by** the project's own [fault runs](../docs/fault-results.md). **Mostly open.** Nothing was measured again on real machines.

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
Replacing a slow leader sooner needs tighter timeouts, with the obstacle of [bug 62](bug-62-limits-against-coalitions.md).

**Fixed: a new client's resends.** Behind three censoring entry replicas, a busy client without any result repeated only 1 MiB at first, and needed 7.3 s. Until its first result it now repeats at
its offered rate, and needs under 7 s (`SubmitFailoverTest.eachCensoringReplicaCostsANewClientOneTimeout`). Its first move can thus repeat its whole window. The rest is three timeouts of 2 s.

**Tests,** all expected failures: `TimeBoundTest.instructionsAreSavedWithinTwoSecondsWhileLeadersAreThrottled` and `instructionsAreSavedWithinTwoSecondsAgainstTwins`, and
for censoring entry replicas `SubmitFailoverTest.threeCensoringReplicasCostLessThanFiveSeconds`.
