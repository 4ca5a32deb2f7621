# The redesign on many machines

## Questions

One machine cannot carry 120,000 instructions a second among enough replicas to use hubs, and the simulator has missed a real collapse before.

1. On 120 machines, are latency and CPU lower than those of `2df30fc`, and where does the time go?
2. Which rows of the fault table hold there, and does the simulator predict them?
3. Do 1,000 members start, and carry the load?

Every figure below is from one run, with real delays and loss. The replicas' logs were not compared, except where the last section says so.

## 120 members

Two sets of 120 four-core machines carried 120,000/s in 12 lanes, and saved every instruction. On the first, p50 fell from 459 ms for `2df30fc` to 375 ms, the median
second's p99 from 604 to 494 ms, and a replica's CPU **rose** from 1.04 to 1.26 cores. Only the new build had the ahead-of-time cache. We first blamed
the compilers, but [had misread the profile](replica-cpu.md).

The mean was 64 and 36 ms for a lane's two rounds, 31 ms of waiting for a block, 7 ms to build it, and 72 and 86 ms for tier 2's rounds. At 400,000/s every round doubled, and
the round trip to a peer rose by 20 to 35 ms. The [machines were short of CPU](replica-cpu.md).

| Worst second's p99, s | `2df30fc`, on other machines | `691023c9` | `ee75413c` | Simulated, near `ee75413c` |
|---|---|---|---|---|
| A third paused | 2.03 | 1.89 | 1.80 | 1.85 to 1.9 |
| The same, global | 5.2 | 8.71 | 4.90 | 4.0 to 6.8 |
| All leaders paused | | 1.35 | 1.39 | 1.29 |
| All leaders throttled | | 2.90 | 1.76 | 1.45 to 1.64 |
| All leaders killed | | 1.14 | 1.07 | |
| A third withholds data | | 3.05 | 2.03 | |
| Epoch change | | | 1.13, 0.99 | 0.92 |
| Backlog after a split, s | 5.5, for a split of 9 s | about 7.7 | 6.6 | |
| Backlog after a power cut, s | 9.5 | about 10 | 8.5 | |

Between the two commits, new leaders' windows opened at once, throttled leaders resigned, and validators behind a late hub subscribed to the leader. Their gains were not separated.
What the timeline of `ee75413c` shows about the misses:

- **A paused third** exceeds 1.11 s only in the second before and the second after its start. Paused leaders alone cost 1.39 s of that.
- **After a split,** half of the oldest instructions are saved 2.2 s after the healing. Twelve leaders change in that time. The backlog then drains at about four times the load.
- **After a power cut,** replicas listen 2.2 s after the power returns, and half of the oldest instructions are saved 4 s later.
- **On the global network,** p99 stays near 2.1 s for the whole pause, against 1.05 s before it.

The simulator predicts the pauses well.

## 992 members

Commit `8ef54e1f` ran on 248 eight-core machines with four replicas each, in 40 lanes. At 40,000/s, p50 was 1.5 s for 25 s. Then leaders changed again and again, and p99 was 20 s.
At 120,000/s only 14% of the instructions had a receipt 20 s after the load had ended. The simulator had predicted a p99 of 1.0 s. [Bug 800](bugs/bug-800-collapse-at-1000-members.md) has the trace.

## Questions for the final build

4. Does an MTU of 1,500 B with loss raise p99? Eight replicas answer that.
5. Do 992 members carry the load once bug 800 is fixed?
6. On 300 machines, what are latency and CPU against `2df30fc`, and the costs of a paused third and of an epoch change?
7. On 120 machines, which fault rows hold now, what does each kind of lie cost, and do the stored logs agree?

## Answers

The tables are in [performance](../docs/performance.md) and [fault results](../docs/reference/fault-results.md).

4. **Yes, by 1.4 times** from 40,000/s on, in single seconds that are about 150 ms slower. That fits a retransmission, but no packet was traced. All eight stored logs had one digest in both runs.
5. **No.** They no longer collapse, but saturate between 35,000 and 80,000/s. Round trips between replicas then reach seconds, so we suspect the machines or their tunnels.
6. The median second's p50 fell from 502 to 441 ms, and its p99 only from 631 to 597 ms (0.95 times). CPU rose 1.21 times. Against 120 machines, a lane's rounds take 24 ms longer,
   and tier 2's 23 ms. The four rounds take 302 ms in all, so a p99 of 500 ms probably needs the overlap of the tiers, which was not built.
   At 400,000/s, directly after the paused third, a lane's first round took 321 ms, and its certificate waited 392 ms for a block. The stored logs agreed in the first 1.6 million instructions of those replicas that were read that far.
7. **Hardly any row holds on busy hosts.** With a third absent, each round needs every remaining replica, and the worst host withheld 2.5 of four cores. The logged cause of most unplanned changes in tier 2 is "a commit is late".
   We repeated the schedule to tell that from a regression, and drew busy hosts again. Two rules of [bug 800](bugs/bug-800-collapse-at-1000-members.md) remain suspects: the backoff of repeated proposals, and the early return to hubs.
   They stay, because limiting them (`d97fdd00`) gained no more than the noise in the simulator, and 300 quiet machines deposed no correct leader of tier 2 with them during a paused third.

The baseline `f566d86` was not run on these machines; [its entry](baseline.md) has its figures.

### What went wrong in these runs

- The replicas' logs and metrics of the 992 members exceeded the size limit of their collection, and were lost. That run's limit is therefore not traced.
- In four runs one generator had not connected by its start time, which was 10 to 16 s away. That was not traced. Its share of the load is missing.
- The script's timeout cut off the run with a packed third of liars, and its leftover data directories stopped the next one, on the global network.
  Only `2df30fc` ran there, with a p99 of 1.62 s on busy hosts, so no pair on one set of machines exists.
