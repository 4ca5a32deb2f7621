# What grows with the membership in dissemination

Committees stay at 25, so 1,000 members have 40 lanes instead of 12. Figures are **simulated**, for one replica at 48 MB/s: seed 1, measured for 2 s after 3 s of load, on `d0f550cb`.
Its p50 was 448 and 873 ms, and the worst second's p99 was 727 and 1,232 ms.

| Sent each second | 300 members | 1,000 members | Grows with |
|---|---|---|---|
| Batches | 210 | 327 | Lanes, divided by the lane interval. The bytes stay the same |
| Commits that no batch carried | 5 | 100 | The same, once a lane commits before its next batch |
| Relay topologies | 20 | 5, and 55 before the change below | Nothing now |
| Gossip | 55 messages, 119 KB | 25 messages, 196 KB | Lanes, in bytes: 0.4% of the log |
| All messages, of every module | 1,124 | 630 | |

- **Repeated topologies** were sent by each lane once in a timeout. A replica now gets at most 12 repeats in a timeout from all lanes.
- **Commits.** A relay now drops a deferred commit if the next batch carries it. We expected that to remove them all. They fell only from 117 to 100 a second, and from 233 to 27 in the
  [digest design](lane-feeding.md), both together with other changes. The rest was not traced.
- **Each topology** makes every replica compute a tree over all members. That was 8.5% of the simulator's samples during start-up, or roughly 0.5 ms each. A failure that changes all 40 lanes thus costs each
  protocol thread about 20 ms, which grows with the square of the membership. It was left as it is.
- **Each poll** visits every lane: 9% of the samples in dissemination, and as much in tier 2's check for omitted batches.
- **A view's first topology** goes from its leader to every member.

None of these explains the doubled latency. The intervals and the linger that `Parameters.scaleForMembers` sets for 1,000 members are two to two and a half times those for 300.
