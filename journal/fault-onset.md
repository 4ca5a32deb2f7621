# The first seconds of a fault

## Problem and method

On 120 machines at 120,000 instructions/s, a crashed third cost 2.2 to 3.6 s, a paused third 4.1 s, twins 6.1 s and throttled
leaders 4.0 s, although the view changes ended after 0.4 to 1.0 s. We logged every proposal, certificate, arrival, fetch and
move in a temporary build, on 35 machines and in the simulator, and followed the slowest instructions.

Figures are the p99 of the worst second, from one run each. Simulated faults mostly lasted 1 to 4 s and were not undone.
Other work changed the relays and the simulator's machines meanwhile, so only figures in one row compare.

## Causes and changes

| Cause | Change | Measured on | Before | After |
|---|---|---|---|---|
| A connection that was opened in advance is still in TCP's slow start. A new leader's first six batches waited 300 to 650 ms for a certificate, and later ones 120 | Padding, once for each bulk connection. They now mostly wait 130 to 330 ms | 35 machines, with the next three rows; crash, pause | 2.2, 3.4 s | 1.5, 2.4 s |
| A stream restarted from one bundle at a new entry replica, and from half its window at a new leader | A short fault's backlog may use the burst allowance | Simulated 120; pause, seeds 1 and 2 | 2.8, 2.8 s | 2.7, 2.9 s |
| A status counted for nothing if its newest batch had not reached tier 2's leader. One lane was left out for 0.5 s | The leader keeps four statuses of each voter | The same, seeds 1 to 3, without the three busiest members | 2.7, 2.6, 2.2 s | 2.4, 2.6, 2.3 s |
| After one candidate blamed the log, a client did not probe for a timeout | Rule removed | Not by itself | | |
| A dead lane's timeout started after tier 2's view change | It runs while most lanes take bundles | Simulated 60; paused committee, seed 3 | 2.2 s | 1.6 s |
| A throttled leader votes on time, so once deposed it became a relay. Its clients stayed, or moved to another one | For 32 timeouts it does not relay or gossip, and late clients leave it | Simulated 120; throttle, seed 1 | 5.4 s, 4 deposed | 3.2 s, 1 deposed |
| With exactly a quorum alive, votes take 250 ms, and the vote window allowed 1.25 times the load | A window half as large again | Simulated 300; pause, seeds 1 to 3 | 2.9, 2.9, 3.7 s | 2.8, 2.8, 3.1 s |
| Relays pushed to the dead until their socket buffers filled | They skip absent members | The same, added to that | 2.8, 2.8, 3.1 s | 2.5, 2.6, 3.2 s |
| Without the leader region, an overseas member led: 208 ms a round, not 160 | Candidates from the largest other region | Simulated 300; crash, seed 3, with the two rows above | 2.1 s | 1.5 s |
| Clients of a lost region probed one distant replica a round | Twelve probes from the second round on | Simulated 300; crash, seed 7 | 3.1 s | 1.4 s |
| A paused candidate 0 found old complaints in its buffers, and displaced a working leader | `PauseDetector` | 120 machines, with other changes; the end of a pause | 2.3 s | 1.4 s |
| The client's timeout was 2.1 s at 300 members, so a twin kept its client for 4 s | 1.3 s; a lagging replica is left after one timeout | Not by itself | | |

The larger vote window and the skipping were measured as unconditional rules. As built, both apply only after a view change, and
a member that echoes a probe is not skipped, since a lying leader can call anyone absent.

## Result

Simulated, 300 members, seeds 1 to 10, over the second before the fault and its first:

| Fault | Bound | Worst second's p99 | Correct leaders deposed in all runs |
|---|---|---|---|
| `crash:even` | 2 s | 1.39 to 1.84 s | 1 |
| `pause:even` | 3 s | 2.27 to 2.87 s, and **3.40 s** with seed 5 | 1 |

`twin:even` took 4.4 s at 300 members with seed 1, and 3.6 and 4.5 s at 120. Throttled leaders took 2.9 to 3.3 s at 120 with four seeds.

## Wrong guesses and no gain

- **The stream window was not the limit by itself.** The backlog only moved into the leader's queue. In a simulated split of 60
  members, the larger window cost 0.5 s of 10. Withholding it until an outage's backlog had drained changed 10.8 to 10.7 s at 120, and was dropped.
- **Three candidates from the leader region** did nothing for the worst seed, whose dead third included that whole region.
- **A client's backoff defeated the first rule for deposed replicas.** A client moved to a throttled leader that had yet to fall, and
  stayed there for 4.6 s. The rule now ignores the backoff.
- **Always extending the vote window** raised goodput at twice the capacity from 14.0 to 16.7 MB/s, but fair members' p99 from 2.0 to 2.8 s.
- A short warm-up overstates these faults: after 4 s instead of 5, the lanes' rates have not settled, and a pause costs 0.1 to 0.3 s more.

Two ways of herding showed up on the way. The first 0.6 s of a split failed a busy member's streams onto the last active lane, so
timeouts now count only up to the last commit. Under overload, all of one member's new streams chose the one lane with room,
and waited 7 s for its single share there.

## Open

- **A lane without a spare voter stalls with any member.** In seed 5 a new leader waited 660 ms for its view certificate and 730 ms for
  its first batch's, and was deposed. Restarting the timer at the view certificate would also give each liar another timeout, and was not tried.
- A throttled lane leader can last 1.7 s, because one commit just inside the timeout restarts it.
- Under `delay_proposals:even`, the busiest member stays with its own lying replica while the log is overloaded: 4.9 s at 120 members with seed 1.
- Relay shares from a declared speed were not tried by themselves. Weights now follow [measured queues](relay-congestion.md).
