# Bug 1107: one peer decided the estimate of the upload

**Found by** an independent model tester, on real processes with one patched observer. **Fixed** for a peer that asks for data. **Open** for a liar that is the only receiver of a replica's large batches.

**How it showed.** At a light load, one observer lowered every voter's estimate to about 125 kB/s, and an emptied voter was not ready after 93 s. Payments went on.

**Cause.** `CapacityEstimator` takes the median delay of the peers that had a large transfer in the last second. A peer joins that set by asking for data, and at a light load is alone in it.

**Fix.** `DelayProbe` probes no observer or standby. No vote waits for one, and a queue that its feed causes for others shows in the members' probes.

A lying voter or learner could do the same. So only pushed batches and forwarded bundles now count as large transfers. Its answers count among all other peers'.
Liars that are most of a replica's busy peers, or the only ones that it pushes batches to, still decide a median. These were rejected on paper:

| Option | Why not |
|---|---|
| Lower the estimate only on the word of more than `f` voters | A relay of a large cluster sends batches to far fewer |
| Ignore a single large sample | Two liars defeat that, and a relay with one receiver would no longer notice a queue |

Two rules were then tried against a model of a fair queue in virtual time: 100 Mbit/s, one receiver of batches, six other peers, and four followers with 1 MiB of buffer each. Batches took 6% of the link with the liar, and 30% with the honest receiver.

| Large samples of fewer than three peers | Followers' part of the link, with a liar | p99 of a batch, with an honest receiver |
|---|---|---|
| Count, as today | 1% | 46 ms |
| Are ignored | 94% | 26 s |
| Lower the estimate to no less than half of its peak | 1%, since the liar prevents any peak | 46 ms |

Neither was kept. Ignoring them lets honest followers stall the log. Behind a fair queue that receiver is the only witness, and a liar can answer exactly as it would behind a slower link.
A fix therefore needs another witness, such as the backlog of the followers' own sockets. That was not built.

**Tests.** `DelayProbeTest`. Its case of a pulled chunk failed before the second fix. The expected failure of `EgressSchedulerTest` stays for pushed batches. It had first been replaced, which an independent model tester judged weaker.

**Cost.** Behind a fair queue, a replica whose only large transfers go to observers may overestimate its upload until it sends batches. That was not measured.
