# The last seconds of a failover

**Problem.** [On 120 machines](many-machines.md), `ee75413c` missed six targets: the backlogs after a split and a power cut, a paused third on both networks,
throttled leaders, and an epoch change. Twins and censors missed theirs in smaller runs.

**Method.** Unless a row says otherwise, figures are from `simulate load` with 120 members in 12 lanes at 48 MB/s, after 4 s of warm-up. A throwaway observer logged each
batch, block, fetch and hedge, and the stages of each slow instruction. One seed differs from the next by 0.1 to 0.2 s, and by over 1 s on the global network.

## What each change gained

The changes are in the order in which they were measured, so each row includes those above it.

| Change | Case | Before | After |
|---|---|---|---|
| The [shorter silence limit](faults-in-tier-2.md), restored (`e220e1c0`) | A paused third, seed 1: tier 2's claim | 593 ms; global 1,105 | 497 ms; global 881 |
| Tier 2's leader resigns at a third of a round trip instead of half (`967c71b5`) | Throttled leaders, seed 1: its successor's claim | 1,273 ms | 553 ms |
| | The worst second | 1,833 ms | 1,815 ms |
| A new view's base is [fetched at once](bugs/bug-820-late-base-of-a-new-view.md) (`5b45db49`) | A paused third, seed 1: the slowest lane's first new tip in a block | 1,353 ms | 1,137 ms |
| | The worst second, with the first row | 1,821 ms; global 4,503 | 1,878 ms; global 3,663 |
| With that, a replaced leader [is no relay](bugs/bug-822-replaced-leader-relays.md) (`5911e73d`) | Throttled leaders, seed 1: the worst second without the three busiest members | 1,823 ms | 1,571 ms |
| A replaced leader's client hedges sooner (`f8fd805b`) | The same, with all members | 1,742 ms | 1,431 ms |
| A hedge's timeout [caps the order delay](bugs/bug-821-liars-lengthen-hedges.md) (`d854df46`) | 28 members: the worst honest member under `twin:even`, seeds 1, 2 and 4 | 4,049, 3,153, 2,431 ms | 3,001, 2,295, 2,735 ms |
| | Under `censor:even`, seeds 2 and 4 | 3,671, 2,475 ms | 3,175, 2,189 ms |
| Streams [stay while tier 2 is slow](bugs/bug-823-moves-double-latency.md) (`a2651b43`) | 14 members, `delay_to_deadlines:even`, seeds 7 and 8 | 2,607, 2,727 ms | 1,720, 1,661 ms |

The third to fifth changes, and the last, were measured with the rejected `fa6d6aee` in place. The [fault results](../docs/reference/fault-results.md#simulated) have the final build.
Several changes removed their cause without moving the worst second, because p99 is the slowest of several tails of about the same length.

## What is still missed, and why

**A paused third, 1.7 to 1.9 s against 1.5.** The slowest instructions are 0.1 to 0.4 s old at the pause. Detection takes 0.4 s, and the view change 0.2 s.
A lane's first full batches then need 0.4 s to commit, and a block 0.3 s, since the quorum needs every live replica. The batches are slow because six relays upload 0.85 s of backlog to 110
replicas, a third of which are paused. Without any backlog, those steps would still add up to about 1.5 s. Meeting the target needs a shorter silence limit, which would depose leaders at each long
collection pause, or a view change without its own round trip, which changes the safety rules. Neither was built.

**The same on the global network, 3.8 to 5.9 s against 3.** Instructions that were in a block at the pause already need 3.0 s: they are 0.5 s old, the first commit comes after 1.65 s, and some
receipts 0.85 s later. In seed 1 the rest is the busiest members' streams, which wait 2 to 3 s for a batch while a commit takes 0.7 s. Seeds 2 and 3 were not traced, and are within the earlier range of 4.0 to 6.8 s.

**The backlog of a split, 6.6 s against 5.** With a start after `d` seconds and a capacity of `k` times the load, oldest-first service needs `(8 + k d) / (k - 1)` seconds. On the machines, the last
instructions from before the split were saved 1.3 to 2.2 s after the healing, and the whole drain averaged about three times the load. With `d` = 1.5 s, the target needs `k` of 3.7, in strict order of age.
Half of each second's instructions were done after 4.5 s. The last percent finished at the same time in every shard of the load, which points to a slow lane rather than to slow entry replicas.
The simulator drains at 2.7 times the load, both with its default CPU and with half as much again (8.8 and 9.5 s, seed 1). Its limit is therefore not CPU. The relays' upload fits: nine relays of 240 MB/s give a lane at most 20 MB/s.
A tenth of the bytes are duplicates.

**The leader changes at the healing** had looked like the cause of its slow start. The machines' logs show that all of them ended within 0.5 s, and tier 2's within 0.3 s. No rule was added against them.

**The backlog of a power cut, 8.5 s against 5.** Tier 2 had a new leader, and 104 replicas had recovered, within 1.7 s of listening. For the next 2 s it committed only about two blocks a second, and then the
backlog drained as after a split. The simulator has no cold JVMs or TCP slow start, and needs 4.3 s. We infer that those cost the difference, as in [warm-start.md](warm-start.md), but took no profile.

**An epoch change, 1.13 s against 1.** The boundary discards the batches of about 0.4 s. Their instructions are 0.4 s old when the new lanes start, and then need 0.6 s, as a burst. The simulator gives 0.92 to 0.96 s. Only lanes
that span epochs would remove that, and they were not built.

**Twins.** Two lying leaders in a row cost a lane 1.5 s. Others keep their lanes while they ignore half of the members, so a bundle can need two or three hedges after tier 2's own stall.

## Not kept

| Option | Result |
|---|---|
| Ignore the order delay in a hedge's timeout (`fa6d6aee`) | Better against liars: 2,881 and 2,077 ms for twins, and 2,277 for censors. But a short stall then marked a correct lane as failed, and a busy member stayed in a saturated one for 4 s |
| Also hedge through all lanes while congested without an overload | No consistent gain in ten runs, and twice worse by 0.4 s or more |
| No moves for four target delays after an outage | 150 streams had moved in the first 2.5 s, and left lanes idle. Without those moves the backlog took 8.3 and 8.6 s, against 9.5 and 8.3 s |
| Also stop throttled streams from moving while tier 2 is slow | 6.3 s instead of 4.3 s, in the run with the saturated lane |

## Liars on 120 machines

Commit `a2651b43` then ran every lie by `third:busiest`, on hosts that withheld 0.56 of a core from the median machine. Without a fault, p99 was 0.85 s. The [results](../docs/reference/fault-results.md#liars)
were up to four times the simulator's. Every failure also cost 1.4 to 2.3 times as much as on the earlier, quiet hosts, and the normal p99 1.7 times. These runs therefore neither confirm nor refute the gains above.
The replicas log the cause of each timeout vote, which gives these sequences for tier 2. Times are in seconds from the lie's scheduled start.

| `withhold_data` | Leader | Replaced for | `twin` | Leader | Replaced for |
|---|---|---|---|---|---|
| Until 2.1 | Liar | Silence, a late commit | Until 0.8 | Liar | Resignation |
| 2.1 | Liar | A late commit | 0.8 | Liar, against an honest candidate | A late commit |
| 3.1 | Liar | A late commit | 1.9 | Honest | A late commit |
| 4.2 | Honest | A late commit | 2.9 | Liar, against an honest candidate | A late commit |
| 6.2 | Liar | A late commit | 3.9 | Honest | A late commit |
| 7.2 | Honest | The order deadline, of all lanes | 5.3 | Liar, against an honest candidate | Resignation, the order deadline |
| 9.0 | Honest | Stayed | 7.1 | Honest | A late commit, the order deadline, at 10.4 |

- **The liars held all odd rounds but one.** Those rounds go to the leader region. The selector takes each committee's first members after its leaders, and so had 25 of that region's 30 members under `twin`, and all 30 under three other lies.
  A deposed honest leader was thus usually followed by a liar, at a cost of 1.0 to 1.8 s. A twin's claim reached exactly half of the honest members, so neither it nor the honest rival had a quorum.
- **Honest leaders did not outlast the backlog.** With 36 liars, a quorum of 80 needs all but four of the 84 honest replicas, each of which must first fetch what the stall has left. Five honest leaders lasted
  1.0 to 3.3 s. We infer that the slowest hosts delayed their quorums; the logs do not show which votes were late. The timer's backoff starts only at the fifth failed round.
- **Under `withhold_data` the hosts disagreed on who lied,** because lane leaders changed while they resolved the selector. They chose nine different sets, and 37 replicas lied, which is within the bound.

Two remedies follow, and neither was built or measured. Odd rounds could stop preferring the leader region after one of its leaders has failed. The backoff could start earlier for a leader that has committed in its view.

`equivocate` deposed 23 honest lane leaders for late commits. It followed `flood`, whose liars were another set, so more than a third of some committees may have been ignored or lying. That was not traced.
