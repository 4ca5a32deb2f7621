# Credits instead of inferred load

## Problem

Five times the capacity of 20 Mbit/s links cut goodput to 1,700 to 2,600 of about 3,900 instructions/s, deposed 10 to 20 correct leaders, and left
over 100,000 instructions unsaved ([baseline](stress-baseline.md)). Nobody was told how much to send, so entry replicas inferred load from lateness. Each
accusation had gained an excuse, and each excuse another watch. [Consolidating those rules](flow-control.md) had not helped, so the module was rewritten.
[lanes.md](../docs/internals/lanes.md) describes the result.

Unless a figure says "real", it is one or two runs of the load simulator. Nearly equal code differed by a tenth, and the engine, the relay and the client
changed during this work, so only figures in one row compare.

## Choices

- **A standing limit, not a cumulative one.** Cumulative grants cost a message for each half window of every busy member. A limit on unbatched cost is
  replenished by the batches that every replica sees anyway.
- **Weights from the log, not ages.** Any stated age can be a lie. An outage leaves backlogs in proportion to the usual loads, which the log shows.
- **Finite weights, not priorities.** With strict priority for members within their share, 99 liars could put four lanes' worth of it into one lane.
- **A stream still uses one lane at a time.** Routing single bundles would need a sequencer that keeps bundles after a gap, in state that every replica must agree on.
- **The leader keeps a bundle after a gap.** That made refusals and probes unnecessary, since a resend is at most one credit.

## What failed

| First version | Result | Change |
|---|---|---|
| Timeouts from measured latencies alone, with no statement by the leader | 40 members short of CPU: 453 false hedges, 6.6 MB/s against the old 10.9 | The grant says whether the member is throttled: 142 hedges, 9.1 MB/s |
| Moves to any quicker lane | 418 moves in that run | Only to lanes with spare credit: 10.5 MB/s, with fewer hedges of batched bundles |
| Batches of 2.5 intervals | 10.3 s to drain a split of 14 members | 1.5 intervals: 7.8 s |
| A longer timeout for any bundle that had waited for credit | A censored member waited 7.9 s | Only a grant extends it |
| A timeout on progress only | A leader that admitted a bundle each 358 ms kept its streams | Both the age and the progress count |
| Rate samples over at least a quarter of the horizon | With quick votes the rate stopped at 0.9 MB/s, and all streams left the lane | Over at least one interval |
| "Congested" from 55% of the order windows | Normal load showed 52% and an overload 47 to 56%, because batches in transit are invisible | 70%, which only a stall or a real queue reaches. Grants carry the signal |
| Moves whenever a lane throttled | p99 without faults rose from 0.74 to 0.91 s | Only while bundles wait for credit |
| Each new leader restarted the timeouts | A corrupted committee that changed views held a stream for 20 s | The second change moves the stream |
| A new leader with the full reserve of an overloaded lane | Six leader changes in a row | It starts with 60% |
| A fixed order window during a pause of tier 2 | 100 members short of CPU saved 13.1 and 13.6 MB/s | It grows during the stall: 15.0 and 16.5 MB/s, with a longer horizon too |
| A reserve that followed the falling load | 9 to 12 s against `delay_to_deadlines` | It keeps the earlier load, and lasts longer: 2.2 to 2.8 s |

| Tried and not kept | Why |
|---|---|
| Leaving tier 2's stalls out of the order rate | 100 members short of CPU saved 15 to 18 MB/s instead of 14 to 16, but the fair p99 rose to 2.0 to 2.4 s, and long delays looked like stalls |
| A timeout vote once more than f entry replicas keep escalating | Only busy members are late, so it never fired. Sending through a validator did help |
| A window up to the commit instead of the certificate | 7 correct leaders deposed at 100 Mbit/s, against none |
| A vote horizon a fifth longer | 2 to 6% more goodput at 100 Mbit/s, but up to 11 leaders deposed at 20 Mbit/s |
| A slow rise of the rate near the horizon | No gain |
| An order horizon a quarter shorter | No clear gain in overload, and a split drained in 6.3 s instead of 4.7 s |
| Pausing at the least window until the commit | The leaders of `overloadOfOneLargeCommitteeDeposesNoLeader` fell as often |

## Real processes

`bench stress` on a 32-core AMD EPYC virtual machine, before the last changes of the reserve, the order horizon and the weights. These runs did not alternate with the baseline,
whose figures are those of [its own runs](stress-baseline.md). Every instruction was saved, and no run violated P1 to P3.

| Case, seed | Goodput, /s | Quiet p99, ms | Correct leaders deposed | Baseline |
|---|---|---|---|---|
| `overload/links-20`, 1 | 3,183 | 2,423 | 5 | 1,683 to 2,613/s, 4.8 to 9.7 s, 10 to 20 |
| The same, 2 | 3,791 | 995 | 1 | |
| `overload/links-300`, 1 | 58,264 | Void: the generator lagged by 2.5 s | 1 | 57,458 to 59,110/s |
| `overload/disks`, 1 | 4,068 | 1,943 | 0 | 3,953 to 4,579/s, 4.8 to 5.9 s, 13 to 21 |
| The same, 2 | 4,130 | 1,723 | 0 | |
| `overload/cpu`, 1 | 52,741 | 1,963 | 0 | 31,343 to 43,837/s, 1.6 to 3.3 s |

The host withheld 123 CPU seconds during the runs of the links and disks with seed 1, and 3 during the others.

| Case, one run each | Result |
|---|---|
| `lie/busiest/censor`, `lie/packed/censor`, `lie/busiest/twin` | Worst member's p99 in any 10 s: 2,298, 1,459 and 2,943 ms |
| `fault/split` | The backlog was gone after 3.9 s |
| `traffic/small-bundles`, `traffic/large-instructions` | p99 620 and 559 ms, against a normal 479 and 446 ms |

## Open

- [Bug 530](bugs/bug-530-overload-margins.md): three simulated overloads narrowly miss their targets.
- A leader that served only demands was not replaced, until [bug 643](bugs/bug-643-leader-serves-only-demands.md) was fixed.
- A saturated leader's round is close to the view timer, so a sudden loss of a third of its upload still deposes it.
- A lane that throttles a backlog on all lanes is not balanced by age: a busy member's stream on the slowest lane drains last.
