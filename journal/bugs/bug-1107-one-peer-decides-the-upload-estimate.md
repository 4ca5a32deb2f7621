# Bug 1107: one peer decided the estimate of the upload

**Found by** an independent model tester, on real processes with one patched observer. **Fixed** for observers and standbys. **Open** for a lying member.

**How it showed.** At a light load, one observer lowered every voter's estimate to about 125 kB/s, and an emptied voter was not ready after 93 s. Payments went on.

**Cause.** `CapacityEstimator` takes the median delay of the peers that had a large transfer in the last second. A peer joins that set by asking for data, and at a light load is alone in it.

**Fix.** `DelayProbe` probes no observer or standby. No vote waits for one, and a queue that its feed causes for others shows in the members' probes.

**What stays.** A lying voter or learner can do the same. These were rejected on paper:

| Option | Why not |
|---|---|
| Lower the estimate only on the word of more than `f` voters | A relay of a large cluster sends batches to far fewer |
| Ignore a single large sample | Two liars defeat that, and a relay with one receiver would no longer notice a queue |

Counting only pushed batches as large transfers, whose receivers do not choose themselves, was not tried.

**Tests.** `DelayProbeTest`. `EgressSchedulerTest.aLyingMemberThatAloneGetsLargeTransfersHasNoEffect` is expected to fail: readers get 0.1% of the link, and over half with a correct member.

**Cost.** Behind a fair queue, a replica whose only large transfers go to observers may overestimate its upload until it sends batches. That was not measured.
