# One pace, spare lanes, and the backlog of an outage

Figures are **simulated** unless they say *real*. Real runs on four cores shared a busy 32-vCPU AMD EPYC guest with other work, and are single runs.

## The pace

**Problem.** Intervals and timeouts were fixed by the parameters. A shortage of CPU, cold code or a longer round trip made correct leaders late, and replacing them added work (bugs 74, 530, 800, 1511).
A leader's interval followed its own queue delay, but only up to half as much again, and no limit followed it.

| Source of the pace | Verdict |
|---|---|
| Statuses report the CPU queue, and tier 2's leader states a quantile | Not built. A lying leader states anything, and there is no statement while leaders keep changing, which is when it is needed |
| The time of certificates | Not built. The leader can delay them |
| Only the replica's own queue delay | Not built. A leader that is full of bytes would lengthen its interval without bound, while its validators' limits stay |
| Fixed neighbours that exchange reports | Not built. With known neighbours, f liars are the majority around 1.6 f correct replicas |
| **Probes of a private sample, and the median** | Kept. It costs 16 sent messages a second, and 6 in a packed lab |

**Wrong guess: the growth of the round trip is enough.** Eight cold *real* replicas on four cores lost eight rounds of tier 2 in 12 s, while the pace stayed near 60 ms.
A probe does no work, and the first samples are themselves late, so they set too high a baseline. Answers now carry the queue delay.
With it, 40 cold *real* replicas on four cores showed queue delays of 35 to 45 ms, and a pace of 400 to 1,500 ms that fell below 200 ms once they were warm.

**Wrong guess: a slow replica may follow its own round trips.** A saturated leader of 28 slow members saw all of them grow. Its pace went to 616 ms while its validators' stayed near 20, so it proposed 2 MB at once and was deposed.
Answers now carry each replica's own figure, and the pace is the median of those. That costs about 0.6 s of reaction time. In eight seeds of `overload_5x`, lanes deposed 9 correct leaders instead of 13. The real figures above predate this change.

Another of those leaders had a demand, but waited 0.3 s more for room in its vote window, and missed the inclusion deadline. A demand now passes a full vote window. That fixed its seed, but the eight seeds then deposed 12, so it is no general gain.
**Bug 530 stays open:** half of the seeds still depose a leader, for a late commit or for tier 2's inclusion deadline. The median machine is not saturated there, so the pace stays below 50 ms.

**A bug of the reset after an outage.** It fired whenever a leader saw no block for two target delays, so also on one that only lagged in an overload. That leader then proposed 1.8 MB at once, and missed a demand. The blocks' timestamps now decide.
`FlowControlTest.aLaneLeaderThatLagsBehindTierTwoIsNotDeposed` passes with that fix, but its two seeds have flipped with nearly every change of the trace. Two causes remain:

- The vote window's reserve keeps 900 KB in flight on a leader that delivers 300 KB in a horizon. We tried suspending it after a late certificate. That removed the timeout votes of seed 1, but eight seeds still deposed 12 leaders, and it was not kept.
- A slow leader falls 50 blocks behind, replays from another saturated leader, and waits 4 s for one answer. It then installs a snapshot, and resigns.

**A queue raises the pace, so no window may follow the pace in proportion.** We made that mistake twice.

| Tried | Result |
|---|---|
| The least vote window grows with the paced interval | A lone leader of 40 validators with a full link raised its own pace to 130 ms, tripled its window, and was deposed |
| The order horizon grows by three times the pace | Overload of 100 members, seed 6: the fair members' p99 was 2,863 ms, against 1,463 ms without |
| The median alone, without the leader's own queue | The same seed had a goodput of 10 MB/s instead of 16. That build also had the first mistake, so this is not isolated |

In that overload, seeds 3 to 6 now have a fair p99 of 1,154 to 1,463 ms. [Earlier builds](bugs/bug-530-overload-margins.md) had 1,347 to 1,843 ms for such seeds.
When the round trips of 28 members triple, p99 settles at 0.95 s.

Forty cold *real* replicas in ten lanes on four cores got a step to 500/s. The p99 of the first 10 s was 18.8 and 9.2 s under 0.5.0, 14.5 s with spare lanes and the pace in the lanes' limits alone, and 6.0 s once the engine's limits followed it too.
All ended between 2.4 and 3.0 s, and each run deposed 7 to 11 leaders. The spread of the release's two runs is as large as the gain, so this is a lead. The packed lab keeps its configured intervals and its other special cases.

**Deleted:** the rule that lowered the vote rate after a late commit, and the growth of the order window during a stall. No test and no figure of that overload needed them.
**Kept after a trial:** large batches in an overload. With them deleted too, the goodput of four seeds fell from 17, 15, 16 and 17 MB/s to 16, 14, 16 and 17.
A leader without a queue also still shortens its interval by its own queue delay, because a probe cannot tell 60% from 85% of the CPU.

## Spare lanes

Homes are the first lanes, because every entry replica must agree on them without a message. The count follows the recent peak, with a hysteresis of 1.4, since each change moves streams.
A throttling leader activates all lanes for that entry replica: the count assumes the reference machine, and slow links need more leaders.

We did not activate more lanes when tier 2 is congested. In a packed lab that is a shortage of CPU, which more lanes would worsen.

**Cost.** At a light load, one failed lane delays half of the streams instead of a twelfth.

## The backlog

`simulate load --fault split`, as the mean of the worst second's p99 in ms. Seeds differ by 20%, so only large steps mean much.

| Case | Members, lanes | Load and capacity, MB/s | The limit |
|---|---|---|---|
| Idle machines | 28, 4 | 4 of 400 | Coordination |
| Busy machines | 36, 4 | 8 of 90 | CPU: the backlog alone needs about 4.5 s |
| Eight lanes | 48, 8 | 16 of 170 | CPU: about 3.7 s |

We traced each leader's windows and each entry replica's streams. With idle machines, a new leader's vote window opens within 0.2 s. What held the backlog back was this. Each row includes those above it, and has four seeds; the last two have eight for idle machines.

| Cause | Change | Idle | Busy | Eight lanes |
|---|---|---|---|---|
| | Spare lanes and the pace alone | 2,136 | 6,668 | |
| The order window holds 2.7 s of the load until its first batches are ordered, and credit 0.7 s | After an outage, both may double while the pace is 0. The window does so only as far as the votes show the rate | 1,965 | 7,030 | |
| | The same with receivers that choose their relay parents | 2,023 | 6,774 | |
| A leader that survived the split had spent its reserve on it, and counted every batch as late. Probes that the split had held raised the pace to 226 ms | Both start afresh | 2,041 | **6,097** | 6,280 |
| Hedges at the outage's start put two of the busiest member's streams into one lane, where they drained half as fast | A stream prefers a lane without another of its member | 1,997 | 6,257 | **5,867** |
| Two active lanes survived, and their leaders' links carried the whole backlog | Streams return to their homes, of which there are then more | **1,836** | 6,133 | |

| Tried and not kept | Idle | Busy |
|---|---|---|
| Three times the guaranteed credit at all times, and no moves after an outage | 2,208 | 8,324 |
| No moves after an outage | 2,056 | 7,456 |
| A new leader starts at four times the load, with reserves of three and five times | 1,938 | 6,574, with up to 25% duplicates |
| Both windows doubled after an outage, whatever the pace and the votes show | 1,939 | 7,572, with up to 43% duplicates |

**Wrong guess: larger windows drain faster.** Where the hardware is the limit, they only move the queue from the clients into the relays, which then fetch what is already on its way.

### Real processes

A quiet guest with 32 vCPUs of AMD EPYC and the continental network, in three alternating runs. `fbca64c7` also has the new relay, voting path and leader change, so no gain here is of one change.

| Case | 0.5.0 | `fbca64c7` |
|---|---|---|
| 28 members at 10,000/s: the longest wait after a split of 10 s, in s | 3.2, 2.5, 3.5 | 2.4, **2.8**, 2.2 |
| One client sends 150,000/s to 8 members: p99 in ms | 523, 710, 513 | 485, 412, 407 |

Everything was saved, and the histories of the splits passed their check. One run misses the target of 2.5 s. The SDK needed no change for 150,000/s, so it was probably not the limit of the earlier run on 300 machines.

### Open

72 members in 12 lanes needed 9.8 s at 48 MB/s before the last three changes, and were not run again. With machines of twice that capacity and links of 2 Gbit/s, 160 MB/s had a p99 of 1.2 to 1.7 s. Neither was run with 300 members.

At 48 MB/s the simulator's default machine carries about 110 MB/s, so the 480 MB of a split need over 4 s after a first second without receipts. A move of a stream pauses it for one order delay, which is over a second in a drain.
Credit could follow the member's unordered batches instead of grants, which would save a round trip and about 90 lines. That was not built.
