# Tier 2's leader at 300 machines

48 two-core VMs carried 120,000/s with p99 922 ms. The same code on 300 collapsed within seconds of the first
load, at any rate that we tried. Each run below is on 300 two-core VMs with real continental delays.

## Finding the cause

| Guess | Test | Result |
|---|---|---|
| The VMs' tunnels delay the first packet to a quiet peer | Every VM sent each other one a datagram every 15 s | No change. Later runs kept the datagrams, so their effect is unknown |
| The leader's protocol thread is out of CPU | A profile at 30,000/s | It used 0.27 core. Attaching the profiler deposed the leader |
| Voters wait for data or for the disk | A log of each step of the first 1.5 s of a round | They voted 15 ms after a proposal. The *leader's own* vote took 100 to 300 ms, and certificates 400 to 700 ms |

The leader was bound by packets. On these VMs a user-space tunnel carries the traffic, at a higher priority than
the replica, and no VM that we saw passed about 3,900 packets/s in and 5,100 out. A round costs the leader 300
proposals, 300 votes and their acknowledgements, and the commit announcement as much again. At ten rounds a second
that is about 9,000 packets/s, on top of 1,000 for its own copy of the log. It proposed on schedule regardless,
fell behind and was deposed, and its successor had the same work and cold code.

## Changes

| Commit or step | Change | Result |
|---|---|---|
| Before | | 60 rounds in 80 s; under a tenth of the load saved |
| 1 | Half a timeout for each of claim, proposal and certificate | 15 rounds in 35 s at 80,000/s; still collapsed |
| 2 | Wait for the last certificate; commits through the lane leaders; fewer lone statuses; more time for candidate 0 | Tier 2 stable, at 150 to 300 ms a round. Ordering now took longer than the resend timeout, so windows shrank, clients added replicas and the lanes collapsed |
| 3 (`beb4b65`) | Timeouts, lane interval and linger grow with the membership | Collapsed near 85,000/s. A leader that proposes as fast as it can leaves itself no time to receive batches |
| 4 (`63d50ed`) | A block interval of 250 ms | 60,000/s with p99 1.12 s, 90,000/s with 1.47 s, and 120,000/s for a minute |
| 5 (`1066f77`) | Step 1 reduced to the certificate | With all three, a lying leader cost 2.1 to 2.3 s instead of 1.0 to 1.3 s |

Steps 2 and 3 each combine several changes, because a run took three minutes of 700 cores.

Two runs on step 4 failed and are not in `docs/performance.md`. One went from a cold JVM to 90,000/s in 8 s, because
its warm-up run had not started, and collapsed. The next, at 120,000/s on that cluster, held for ten seconds.

## What limits it now

- **Latency.** Ordering takes 580 ms of 950, because it is 2.3 block intervals. To shorten the interval, the leader
  must address fewer peers: signed proposals through one relay in each committee, which also aggregates the votes and
  statuses. That is about 25 times fewer packets, and needs a rule for dead and lying relays. It is not built.
- **Rate.** At 120,000/s the median replica uses 1.33 cores, but the slowest tenth use over 1.5 and lose their
  subscribers to the rest. Uploads ranged from 0 to 94 MB/s where 48 is the mean, and nothing moves subscribers back.
- **Recovery.** Once the busiest member's client sees a stall, it shrinks its window and moves to replicas that are not
  exempt from relaying. In both 120,000/s runs that fell behind, it stayed behind until the load ended. We inferred
  this from its own replica's upload, and did not confirm it.
- The price of the longer timeouts is paid against liars: see `docs/reference/fault-results.md`.

## Hubs

`5bbd660` builds the step that the previous section names, which lets the block interval return to 100 ms. In the
simulator, a leader of 105 members exchanges 38 messages for each block, where direct routes need four for each member.

| Option | Why not |
|---|---|
| Hubs add their group's signatures | Adding 200 costs the leader only 0.2 ms, and sums that overlap cannot be combined |
| Hubs verify the votes, and are blamed for a bad one | Two liars' errors can cancel in the hub's sum, and the leader's search would then blame an honest hub |
| Unsigned proposals | Safe, but a hub could lead its group onto a dead branch, or get the leader blamed |
| Route each member that falls silent directly | Up to a third of the members are slower than the certificate and skip votes, so they would all count as silent |
| Replace a hub until an honest one is found | Lying members can frame honest hubs for ever. Only direct routes need no trust |

The worst case is therefore the earlier design: liars who keep asking for direct routes bring the interval back to
250 ms. `HubTest` fails if a forwarded vote is blamed on its member, if the signature is not checked, without the rule
for a missing certificate, and without the request that follows an unordered batch.

## Hubs on 300 machines

| Commit | Run | Result |
|---|---|---|
| `fb9567d` | Cold JVMs to 120,000/s in 25 s | Congested for all 170 s. The busiest shard left 1.8 million instructions unanswered |
| `fb9567d` | The same cluster, warm, in a ramp of 40 s | p99 of two shards 0.9 s near 70,000/s, and 1.6 to 2.4 s in the first 10 s at 120,000/s |
| `952846e` with a first catch-up change | 48 VMs in 12 committees of 4, 120,000/s | Congested after 30 s. The hosts stole 0.17 core, and three relays cannot share a lane evenly |
| `0785b45` | Warm, 120 s at 120,000/s | p99 1,475 ms |

Relay weights, the verifier thread, the rule for BBR and the catch-up fix lie between the first run and the last.
Their shares were not measured at this size, and the cold start was not repeated. Uploads in the last run had a
median of 54 MB/s, with a tenth of the replicas under 20, so the weights do act.

**Wrong guess.** We suspected that our kernel settings had put the tunnels on BBR. It was the VMs' default already.

Next: with 96 dead, the mean replica still dropped 12 MB/s of queued pushes, and the busiest member's streams drain last
after every fault. Ordering takes 573 ms, of which about 370 remain at a third of the load.
