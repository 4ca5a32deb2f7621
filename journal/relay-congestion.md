# Relays that measure their own queues

## Problem

Past its capacity a real cluster lost goodput and honest leaders, with a third of its CPU idle. 35 four-core VMs in 8 lanes, offered
330,000 instructions/s on `f474319`, reached about 290,000, fell to 220,000, and changed tier 2's leader 15 times in 30 s.

- **Upload, not CPU, was the limit of many machines.** A probe that only moves bytes, from each VM to eight others at once,
  sent 57 to 488 MB/s, with quartiles of about 180, 240 and 320, at a CPU load of 46 to 72%. Relay weights followed the CPU load, every 3 s.
- **Nothing told a leader of its relays' queues.** Its committee gets each batch first, so votes stayed quick. The lanes' windows, with their
  floor of twice the load and a target delay that grew with tier 2's waits, reached 480 MB: four seconds of the log.

## Designs

Each is one simulated run of 120 members that are offered 267 MB/s for 5 s. Nearly equal code differed by 10 MB/s and 0.3 s, and other
changes landed meanwhile. The mean machine could carry about 165 MB/s.

| Design | Goodput, MB/s | p99 of members within their share |
|---|---|---|
| Weights by queue delay, and nothing else | 102 | 2.7 s |
| Plus a lane window that shrinks when a third of the relays have queues | 105; its proposals then fell to 85 | 2.2 s |
| The same, with half of the relays and four of five probes | 96 to 102 | 2.8 to 2.9 s |
| Plus a controller of the pace, on a third of the relays | 116 | 2.1 s |
| **That controller, on half of the relays and half of their receivers** | 115 | 2.3 s |

A window stops and starts with each block, and its bursts made the queues that shrank it. A third of the relays is a signal
that liars can give, with the help of one correct relay whose receivers lie, so the stricter one was kept.

On the same VMs, in 5 lanes and offered 380,000/s, the second design held 295,000/s for 20 s with no leader change. The old code gave
200,000/s of 450,000 in that layout. The overseas replicas still fell behind, at 25 MB/s for each connection.

## Leaders as the bottleneck

`FlowControlTest` has 100 slow machines in 4 lanes, whose leaders saturate first. Each row adds to the one above; seed 1.

| Change | Fair p99 at twice the capacity | At five times |
|---|---|---|
| Commit votes once in a round trip during overload (goodput 13.6 to 15.6 MB/s) | 3.1 s | 4.3 s |
| Members keep 128 KiB of unused share | 2.3 s | 6.8 s |
| Streams that get any service stay on their lane | | 2.7 s |
| A vote window of three quarters above 85% CPU | 1.8 s | 2.6 s |
| A least window for each stream | 1.9 s | 2.5 s |

Small batches vote sooner but cost more messages. With a lower initial rate, batches of at most 1.1, 1.5 and 2 intervals gave
14.1, 15.6 and 14.8 MB/s at twice the capacity, and a fair p99 of 2.1, 1.4 and 1.4 s. We kept 1.5, which gave 1.4 s at five times the
capacity too. The test now asserts 2 s for both, but its goodput is only 4 to 5% above the bound, and has crossed it with unrelated changes.

Before that last change, the tail at five times the capacity was that of members at 80 to 100% of it, and of one whose own
replica is saturated. Saved shares of 64 and 256 KiB gave 2.0 and 2.2 s, and seed 2 gave 1.8 and 1.6 s.

## What failed

- **Pacing by the leader's own queue** cut goodput from 15 to 10 MB/s. Batches shrank, and each costs a round of messages.
- **An initial rate of 15 MB/s for all lanes together** let simulated one-lane clusters drain in time, and made real links of 20 Mbit/s
  collapse: each new leader's first window outlasted its view.
- **A growth gain for each lane** starved the lane with the longest delay. All lanes now share one.
- We expected the relays to limit the drain after a split. A trace showed that eight of the busiest member's twelve streams had
  moved to the one lane that still ran, where together they got one member's share.

## Paused hubs

With all hubs paused, a quorum needs the most distant members, and its commit came about 10 ms after the lane's timeout. A voter now asks its leader after
1.5 round trips instead of 2, except under overload. A resumed hub then lost its weight, because the echo that had waited in its
buffer looked like a queue, so a pause cancels the probes. A relay whose only receiver was paused still loses weight for a while.
