# Replacing leaders and hubs at full load

On 300 machines, four correct leaders of tier 2 fell in a row after 96 replicas were paused, while delaying leaders were never
replaced. Five watches judged a leader besides the timer, and two of them were off above 8 MiB of backlog.

Figures are from the load simulator: 300 members, 48 MB/s, continental links, one run each, and the p99 of the worst second.
The lanes' flow control changed during this work, so only figures in one row or table compare, and half a second is noise.

## Why correct leaders fell

**We could not reproduce the real run.** In five simulated pauses of the released protocol, on machines of 170 to 480 MB/s, no correct
leader of tier 2 fell. These are the suspects:

| Suspect | Finding |
|---|---|
| Dead hubs | Unlikely: a new leader chose hubs only among its voters |
| Dead candidates | They cost 0.4 s and no round |
| Connections | A new leader's complaints and answers waited 0.2 to 0.3 s for handshakes. The transport now dials in advance |
| Missing data | The only cause seen to depose correct leaders in a row, under withholding liars and the new timeouts. Block 49 lacked a quorum for 2.5 s while the old puller asked the wrong peers, and its leaders fell 1.4 s apart, as in the real run. With repair from neighbours, none fell |

## What each change gained

`pause:even`, seed 3, in which the next round's first candidates are paused too. Each row adds to the one above.

| Change | Tier 2's new view after | p99 | Correct lane leaders deposed |
|---|---|---|---|
| Before | 1,646 ms | 6.5 s | 0 |
| Hubs are bypassed by member, not by group | 1,646 ms | 5.5 s | 0 |
| Timeouts without the fan-out term, and one deadline | 1,230 ms | 4.8 s | 3 |
| Complaints go to four candidates at once | 830 ms | 3.9 s | 2 |
| Commits are timed from the vote, with other changes | 839 ms | 4.9 s | 0 |

With `pause:packed`, which spares tier 2's leader, the first four gave 2.7, 3.0, 2.5 and 3.0 s: no gain. The rotation of leaders was not measured by itself.

## Timing a commit

| Rule | Result |
|---|---|
| Only the order deadline in tier 2 | A leader that sent in bursts of 380 ms stayed for ever |
| Complain when one proposal is a timeout old | One slow fetch deposed a correct leader. A second slow commit is now required |
| Time from the proposal's arrival | At twice the capacity (100 members), 48 correct lane leaders fell in 22 s, and duplicates rose from 3% to 23% |
| Time from the own vote, and let the first certificate restart the timer (chosen) | None fell |

We had hoped to fold this rule into the pacemaker, with one backoff. It kept a class and a backoff of its own: the grace period
must stay short to bound a censor, and is then too short for a slow network.

On 120 real machines, saturation still deposed 2 to 7 correct lane leaders a second. Correct lane leaders deposed in the simulator:

| Change | Overload, 120 members | `delay_proposals:even`, seeds 2 and 3 | Split on 20 Mbit/s links, seeds 1 and 2 |
|---|---|---|---|
| Before | 10 | 7 (in 8 s, not 10) and 10 | 4 and 5 |
| `OverloadSlack` | 5 | 8 and 6 | 2 and 1 |
| Then a late hub of a lane leaves the roster at once (dropped) | 8 | 5 and 6 | |
| Instead, the leader announces each commit (chosen) | 3 | 4 and 3 | |

Goodput under that overload did not improve: 48.6, 43.7, 44.1 and 43.6 MB/s.

The slack, of up to seven timeouts, at first covered a dead leader too. One kept its lane for 2.0 s in seed 18744, which then missed the recovery
bound. A silent leader now gets one timeout of it at most.

## Hubs

| Rule | Result |
|---|---|
| Address all groups directly after a late certificate (released) | Gives a slow leader 15 times the fan-out for 5 s |
| Propose a blocked lane regardless of statuses | Not built: a withholding committee would stall every block |
| The member that bypassed its hub replaces it, unless it was replaced more often | Liars took the role at each stall, and consecutive retries looked like a slow leader. `equivocate:even` 5.2 s with two correct leaders deposed; `claim_hubs:even` 2.6 s |
| That member is served directly, and hubs change every four timeouts (chosen) | 1.9 s and 1.9 s, with none deposed |

Liars can make the leader serve themselves and the groups of lying hubs directly. That costs packets, but no retries.

**A bug that the campaign found.** A vote for an old view, released after its sync, reached its own replica once that led the next
view. The leader then left itself out of its quorum of statuses, and ordered nothing with exactly a quorum alive.

## Result

Seed 4, machines of 300 MB/s ± 40%, 8 or 10 s from the fault on. No correct leader was deposed.

| Fault | Tier 2's new view after | p99 |
|---|---|---|
| `crash:top_leader` | 100 ms | 1.0 s |
| `pause:top_leader` | 772 ms | 1.6 s |
| `end_epoch` | | 1.3 s |
| `crash:even` | 164 ms | 1.7 s |
| `pause:even` | 844 ms | 3.2 s |
| `throttle_upload:leaders` | 772 ms | 4.4 s |
| `withhold_data:even` | 6,964 ms | 2.6 s |
| `demand_leader_change:even` | 756 ms | 3.2 s |
| `censor:even` | 1,428 ms | 5.5 s |
| `delay_to_deadlines:even`, which no rule detects | Never | 2.1 s, then 1.8 s |

Open: an epoch whose first leader is already dead waits for the start's grace period, about 1.5 s.
