# Bug 56: overload feeds itself

**Found by** the project's own journal ([congestion collapse](congestion-collapse.md), [fault runs](fault-runs.md)). **Partly fixed.**

**How it showed.** All figures here are simulated. 16 members in 4 lanes have links of 7 Mbit/s, and are offered 0.2 MB/s. On `fff5327`, p99 was still
above 10 s half a minute after a split of 10 s, and 23 to 50 honest leaders had been deposed (seeds 1 to 3).

**Causes.**

1. *The start.* Each lane assumes 2.5 MB/s, and a light load never lowers that guess. Four lanes thus send the backlog at eleven times the link's
   rate. In the traced run, the estimates took 15 s to fall to what the links carry. Leaders have no queue meanwhile, so they send no overload notice, and get no slack.
2. *The loop.* Pushes wait about 2 s in the relays' uplinks, which exceeds the repair timeouts. Their receivers fetch them, and the answers share those
   uplinks. Fetches carried as many bytes as pushes. The repair budget only delays a fetch, and committed batches were served without regard to it.

**Fix,** of the loop. A replica whose pushes wait for over a round trip refuses requests for batches, unless it leads their lane. Only its own pushes renew that state,
and it lapses within two target delays, so it cannot keep a stopped log from resuming.

| Seeds 1 to 6, for 60 s after the split | Before | After |
|---|---|---|
| p99 back within 2 s | One seed, after 54 s | All, after 22 to 53 s |
| Duplicate bytes, of those stored | 57 to 141% | 22 to 41% |
| Honest leaders deposed | 21 to 90 | 15 to 27 |

**Attempts that were not kept,** with three or six seeds, for 30 s after the split:

| Attempt | Result |
|---|---|
| An initial rate of 0.1 MB/s, and a floor of 0.03 instead of 0.25 | Recovered in 6 to 16 s, which confirms the first cause. Every fast cluster would then meet its first backlog with 1/25 of the window; [overload](overload.md) found that even half of it misses the 5 s |
| A floor of 0.05 MB/s alone | No gain |
| Repair timeouts that double, up to eightfold, while duplicates exceed a quarter | No seed recovered |
| The congestion limit may fall to the measured load, instead of half the assumed rate | No seed recovered |
| The same, with timeouts that grow by the queue delay, which also counts as overload | One of three recovered |
| With the fix: only the highest measured rate counts while there is a queue | No gain over the fix |
| With the fix: a queue discards the guess for good, and the floor is 0.05 MB/s | Four of six recovered. One stalled connection would do the same to a fast cluster |
| All of these, except the grown timeouts, and a vote window that starts at 0.1 MB/s | Five of six recovered |

**Tests.** `SlowLinkTest.backlogIsNotSustainedByDuplicates`.

**Cost.** A request to a congested peer costs its sender a round trip. Nothing was measured on real processes.

**Open.** The first cause: `SlowLinkTest.backlogOfASplitDrainsWithoutALoopOfLeaders`. Goodput and fairness at five times the capacity, where
the limit is CPU and 1% of the bytes are duplicates: `FlowControlTest.fivefoldOverloadCostsNoThroughputAndFairMembersSkipTheBacklog`.
The packed cluster is under [bug 63](bug-63-unexplained-collapses.md).
