# Receivers choose their relay parents

## Problem

With a third absent, every live replica needs every batch. In 0.5.0 the leader signed a tree, and a receiver behind a dead or lying relay waited for a commit, 100 ms of gossip,
a repair delay of 150 ms or more, and a fetch from disk. Seven further rules had grown around that: weights, probes, exemptions, a doubling delay, urgent fetches, the fetch of a view's base,
and subscriptions to the leader.

The new design follows Plumtree: push along a tree, announce along a few other links, and graft the announcer when a push is late.
[Dissemination](../docs/internals/dissemination.md) describes it.

## Where it departs from the model

| The model | What was built | Why |
|---|---|---|
| Eight offers every 20 ms | One offer every 16 ms, to ten neighbours in turn | A replica hears from some neighbour as often, for 62 messages a second instead of 400. That is the count of the old gossip, whose probes and topologies are gone |
| A repair is a fetch | The subscription itself replays from memory | No disk, no second request, and pushes stay in order. It keeps about 0.7 s of the log on the heap, whose cost in collections is not measured |
| The parent announces what it has queued | The delay follows the time that new parents took | Parents are mostly no neighbours, so each batch would cost a message |
| A relay with 100 ms of queue ends subscriptions | A relay that sends more than its share does, if it is short of CPU or its own repairs are slow | The core cannot see its upload queue |
| Subscriptions move for good | A replica returns to the planned tree | See the overload below |

## Real processes

`benchmarks/fault-latency` on a quiet 32-core machine, with 28 members at 10,000/s, in ms. The build `883be8fe` also has the pace, the shorter voting path and the new leader change, so the gain is not the relay's alone.

| Row | 0.5.0 | `883be8fe` |
|---|---|---|
| `busiest/withhold_data`, alternating | 1,551, 1,618, 1,596 | 1,340, 1,214, 1,141 |
| `third/pause`; 0.5.0 in an earlier series | 1,375, 1,375, 1,520 | 1,123, **1,504**, 1,313 |

The new build ran the lie after the pause, so its JVMs were warmer. A build with the new leader change and the old tree had 1,152 to 1,236 for the pause, so the relay has probably made that row worse.

## Simulated results

Single runs of `simulate load --members 96 --committees 6 --load-mb-s 24 --capacity-mb-s 220 --warm-up-s 4 --duration-s 6 --recovery-s 3`, seed 1, on a draft without the pace and the new leader change.
Only dissemination differs. The draft's delays were shorter for batches above 256 KiB and in a congestion.

| Fault | 0.5.0: p50, worst second, in ms | Draft |
|---|---|---|
| None | 369, 559 | 370, 517 |
| `withhold_data:even` | 683, 1,706; with seed 2: 407, 1,464 | 410, 1,260 |
| `delay_proposals:even` | 1,083, 1,931 | 1,097, 2,044; other drafts from 706, 1,671 to 1,100, 2,803 |
| `pause:even` | 641, 1,688 | 645, 1,611 |

Without a fault a replica sent 6 to 12% fewer messages. With a third withholding, fetched bytes fell from 4% to none, and two thirds of the replicas held a batch after 70 ms, against 58 ms without the fault.
**A paused third gained nothing,** where the model had predicted 0.2 to 0.6 s. The old tree already left out whoever had not signed the new view, whereas receivers must now find each dead parent.
The final design was not simulated with 300 or 1,000 members.

## What failed

- **Hubs as implicit offerers of each header, and the leader as the last of them.** In an overload, validators went through all hubs and then subscribed to the leader: 12 MB/s instead of 16. Only real offers count now.
- **The median lateness of all parents as the measure of congestion.** Delaying liars make every path late, so the delay grew just when it had to be short.
- **The quickest new parent as that measure.** It hid the queues of 7 Mbit/s links: 21% duplicates, against 15% for the median of three.
- **Relaying only signed batches.** A fetched batch has no signature, so it left a hole in every subtree, and each level waited again: up to 5 s on slow links. It is now relayed with its signed descendant.
- **Ignoring offers at or below the last push.** The other branch of an equivocating leader then spread only by fetches, and honest leaders of tier 2 were replaced.
- **Gossip without certificates.** A parent could withhold an idle lane's last commit, which a quorum needs to replace a censoring leader of tier 2. This was found by reading; a stalled commit now goes to the neighbours.
- **Changing parents in an overload.** With 100 slow machines, goodput was 13.9 MB/s with changes, 17.1 without any, and 16.7 for the old tree, although under 2% of the bytes came twice. A longer delay alone froze
  the tree of the overload's first seconds, and gave 12.7 to 16.5. With the return to the plan it is 16.1 to 17.8.
- **A plan that kept every copy in its region.** With 40 members some relays sent 135 MB/s of a mean of 48. The worst second of an epoch change was 3.1 s, 1.9 s with shedding, and 1.2 s with an even plan too.
- **No congestion term for tier 2's leader,** which was the old urgent fetch. On slow links, duplicates rose from 19 to 26%, and the backlog took 2.5 s longer.
- **A fixed share of the lanes for each neighbour.** A member of a region of three had one live neighbour, used up its share, and fetched a lane every 450 ms. A paused third then cost up to 2.5 s instead of 1.8 s.
- **Leaving slow links to the receivers.** Tier 2's leader held a batch up to 1.4 s after its quorum, and was replaced: 4.2 leader changes in a backlog, against 3.2 before. An order deadline that allows for the measured congestion gave 3.1,
  but a worst second of 12.4 s. With shedding as well it is 3.3 and 10.9 s. Halving that leader's longest delay changed nothing beyond noise.
- **A replaced leader that sheds its receivers.** Each change of tier 2's leader then rebuilt a part of the tree, for no measured gain.

## What remains

- The module is hardly smaller than its 5,110 lines. The first draft had 4,700; the guards for overloads and slow links took the rest.
- On links of 7 Mbit/s, 3 of 16 seeds miss one of the bounds of `SlowLinkTest`, as 2 or 3 did before. The median of the worst second is 10.9 s, against 11.9 s.
- With 28 members, `pause:even` has a worst second of 1.46 to 1.76 s in twelve seeds. Eight seeds with the old tree and the same leader change had a mean of 1.37 s. The last replicas are those of a small region, which must find a parent in another.
- Repairs need a connection to the new parent for cancellations, and the delay does not allow for that handshake.
- No independent tester has lied against offers and subscriptions yet. A lying neighbour can claim to have no subscribers, a lying leader can feign an overload, and each adds up to half a timeout to a repair.
