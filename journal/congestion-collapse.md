# Congestion collapse

The simulator has no CPU, so it never showed what the first runs on separate machines did: once a cluster fell
behind, its own repair traffic kept it there. Each row is one run on real processes; the changes are cumulative,
so a row shows what one step gained over the row above it.

## A power cut of 100 replicas under 3,000/s

8 VMs of 8 cores, emulated continental links. The replicas were listening again 8 to 20 s after the cut.

| Code | Result | What the logs and heaps showed |
|---|---|---|
| `d8b95b5` | Nothing saved for the 3 minutes that we watched | Lanes changed leader every 1.75 s, up to round 96. An overdue bundle made members complain after a fixed two timeouts, so the timeout never grew. All 24 members forwarded each of 79 watched bundles to every new leader |
| Censorship counts only after a commit; watched bundles have a budget (`8817adf`) | 29% saved by the end of the run | Timeouts grew to 5 s and lanes still failed. Each failed view relayed up to six large batches to every replica, which verified and stored them |
| `VoteWindow`, and C1 only (`6f22153`) | About 50/s per shard, against 500 offered | 100 replicas held 46 streams each, because clients had tried four replicas. Each stream sent one bundle to four lanes at every timeout and leader change |
| `ResendBudget`; a held bundle is not resent (`b36b272`) | All saved; the backlog was gone 17 s after the restart | CPU of cold JVMs |

Wrong guesses: that execution had stalled (it was idle), and that limiting each *stream* to one bundle would
be enough. The limit has to be per replica, because the number of streams is what grows.

## 120,000/s on 48 two-core VMs

12 committees of 4, so that each replica has the lanes and the relay load of the full size. Real delays.

| Code | Result | Cause |
|---|---|---|
| `d8b95b5`, cold | Collapsed to about 2,000/s; tier 2 in round 31 after 45 s | A block reached a busy replica before its batches, so it pulled what was already queued. Young collections took up to 670 ms while the heap grew |
| The same, warm, heap touched in advance | 70,000/s with p99 976 ms; 120,000/s collapsed | The busiest member's replica saturated, and its subscribers with it |
| `PullDelay`, direct writes, CUBIC | Collapsed at full rate | A lagging replica received 100 MB/s: `Puller` asked four peers again every timeout while their answers were still arriving |
| `RelayExemptions`; no new pull while answers arrive; limited inlining | **120,000/s, p99 922 ms** | Median 1.32 of 2 cores. The busiest member's replica fell from 2.0 to 1.2 |
| The same, tier 2's leader killed | Collapsed | After the stall every stream was older than its timeout and moved, and clients sent through further replicas to other lanes. Lanes carried 70 MB/s |
| `ResendBudget`; foreign streams join the holding lane | No collapse, p99 2.9 s for 12 s | The busiest member's replica, at 42,000/s, had no CPU to catch up |

Killing every lane leader as well still collapsed that cluster. With committees of four it leaves two suppliers for 44
subscribers, so it says little about committees of 25.

## Decisions

- **Header and body travel apart** for a large batch (`CommitteeTree`). A signed proposal forwarded by the hub would
  halve the messages, but a member could then not tell a dead hub from an idle lane.
- **The hub keeps pushing** while a member is subscribed to the leader. That costs duplicates only behind a slow hub,
  and needs no probing to return.
- **Subscribers decide who is exempt** from the committed log. Spreading a busy client over several entry replicas
  would also work, but gives up the member's trust in its own replica.
- **A failed connection expires the timer.** A crash took 0.8 s to detect, although every validator saw the reset
  within 100 ms. Complaints are not binding and need a quorum, so a spurious one costs nothing.
- Not built: erasure coding. Every replica already receives each byte once, and coding would only add CPU.

These changes did not bring back a cluster that was pushed past its capacity while the load lasted.
[overload.md](overload.md) continues with that.

## A relapse from a larger initial rate

Eight real replicas on 20 Mbit/s links were offered 2,000 instructions/s, with half of them isolated for 40 s. Each row
has single runs on a busy machine, and the usual rate of the minute after healing.

| Version | Saved per second |
|---|---|
| `694f106` | 2,500 |
| Two lanes that start at 7.5 MB/s each, and not 2.5 (four runs) | 500 to 1,400. In three, one lane replaced its leader about every 1.5 to 4 s |
| 2.5 MB/s again (three runs) | 2,100 to 2,600 |

We first blamed a cap on a silent leader's slack. One run looped with that cap and the old initial rate, but another did so without the
cap and with the new rate, so both had to change.

**No gain:** halving a lane's rate from its third round without an ordered batch. On 7 Mbit/s links at 500/s, one run without it saved
about 270/s, and one with it fell to zero. Links that far below the initial rate remain open.
