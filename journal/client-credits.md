# Credits and hedges at the client

## Problem

A client uploaded 40 MiB whatever the log could take. On links of 20 Mbit/s those bytes displaced batches, its status requests waited
behind them, and it took the replica for dead: [126 to 184 failovers](stress-baseline.md) in one overload, each with another upload.

## Credit

The limit is cumulative, as in QUIC, so a late update does no harm. Three choices needed thought.

| Question | Chosen | Rejected |
|---|---|---|
| How a quiet client gets credit beside a busy one of its member | Each call may always have 128 KiB unanswered. Both ends know that without a message | An equal part of the allowance. In an overload that is positive only once for each large bundle, which can be once a second |
| gRPC clients that know nothing of credit | They get no empty responses, and the replica stops reading their calls | Refusals, which make them upload twice |
| Merging a backlog | A draft stays open while its stream has an unsent bundle | Signing at the time of sending. A full bundle cannot grow, and signing it early shortens the drain |

Bundles no longer grow with the backlog, only with what is in flight: 256 KiB take 100 ms for each copy at 20 Mbit/s.

Alone, on the old mempool with a provisional allowance, this gave `overload/links-20` 3,330/s, a quiet p99 of 1.3 s and no failover. That
was one run on four shared cores. The baseline has 1,683 to 2,613/s and 4.8 to 9.7 s.

## Telling a liar from an overload

A replica that grants a tenth of the load and answers promptly looks exactly like an overloaded log. No measurement at one replica separates them.

| Option | Verdict |
|---|---|
| Compare the own share with the certified growth of the log | On paper: a throttled client has a large share of an idle log |
| Let the client enlarge its own window while results are punctual | On paper: the liar then delays results instead |
| Hedge whenever bundles are late | On paper: to catch a liar within 3 s it must hedge a third of the time, in every overload |
| Ask a candidate whether the log is busy, then hedge within a budget | Chosen. A wrong answer costs one hedge in 32 timeouts, and no failover |

A hedge's result cannot be credited to a call, because a censor reports it too. Comparing throughput before and during the hedge fails on paper: any
delay of a third of a timeout that ends by itself doubles it. So the client moves only on evidence that a shared fault does not give: a bundle saved
that the entry replica never took, or two cures in a row.

The entry replica's call stays open during a hedge, so a slow upload is never restarted. That replaced the grace period of bug 49.

## Wrong guesses

**That hedges make `recently_deposed` unnecessary.** With throttled leaders the worst second went from 1.8 s to 3.8 to 4.7 s (`simulate load`, 28 members, 8 MB/s, seeds
1 to 3). Their clients did hedge after 0.9 s, but four of five hedged to another throttled leader: leaders share a region, and the nearest answers first. Results
trickled, so each hedge lasted its two timeouts. With the flag back, and a hedge replaced if the delay keeps growing, it is 1.9 to 2.1 s. The two were not measured apart.
Tier 2's leader is replaced only after 1.4 s in seed 1.

**That a return needs no overlap.** A new call starts with 128 KiB, so a busy client lost a round trip. The former call now stays in use until the new one responds.

## Two tests that had become looser

| Test of 0.3.0 | What credits had changed | Now |
|---|---|---|
| `movesEndWhenEveryReplicaIsEquallyLate`: no new call in the second minute | One hedge in every 32 timeouts, for ever | From the third hedge of one lasting delay on, each halves the budget's gain, down to an eighth. The gain is back at once when bundles are timely |
| `backlogOutsideTheWindowIsNotLate`: a backlog of 2 GB opens no second call | The wait for credit counted, since a liar can grant too little | It does not count while 32 MiB are unanswered. Those bundles must then be timely themselves |

Both are again as they were. The first costs a client that meets three lying candidates in a row 64 timeouts instead of 32 for its fourth. Stopping the hedges for good, as 0.3.0 did, would leave it with them for ever.
The second lets a liar hold a member to 32 MiB in flight, which is 80% of the fixed window of 0.3.0.

## Results

On real processes (8 replicas on four cores, 1,000/s, one run), pausing the busiest member's replica gave a longest wait of 0.88 s.

The same simulations, as the worst second's p99: `censor:even` 1.7, 2.2 and 2.6 s; `twin:even` 2.8, 3.5 and 1.9 s; `pause:even` 1.3, 1.5 and 1.4 s; `pause:leaders` 1.1 to 1.2 s.

## Limits

- A fault that delays everybody by half a timeout, before candidates report it, makes most clients hedge once: 24 of 28 with throttled leaders. Uploads doubled for two seconds.
- While candidates report an overload, a liar that saves the oldest bundle every two timeouts keeps its client.
- Overloads still cause an occasional failover: 6, 1 and 0 in three runs of `overload/links-20`, and 2 and 1 in `overload/disks`. Only the run with none was traced. It had 26 hedges in 100 s, and half of the
  first ones went to the quiet member's replica, which reports no overload because none of its own members is throttled. Each hedge is a chance of a move. Next to try: let every replica learn that a lane's leader throttles anybody.
