# Bug 801: one stream resumed late in two simulated runs

**Found by** 10,000 simulated runs of `cdcb553b`. On round trips of 320 ms, new instructions were saved after 11.7 and 11.9 s instead of 10. **Fixed.**
In both runs the log had resumed in time, and one stream waited.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 5534 | After lost messages, an entry replica sent through a validator, which was then killed. The log counted as congested, and a congested log changed no path. Each escalation saved one bundle, every 2 s | A late bundle always ends a path through a validator. Congestion only keeps the direct path | `StreamRoutingTest.aSilentValidatorIsReplacedInACongestedLogToo` |
| 8358, with `--governance` | Two entry replicas sent one stream with different bundle boundaries. Together they exceeded the member's queue at the lane leader, which dropped the stream's end. The gap was hedged after 6.3 s, because every backlog is tolerated after an outage | A full queue first drops the bundles that their neighbours cover | `BundleQueueTest.copiesWithOtherBoundariesDisplaceNoInstruction` |

Seed 5534 now recovers in 5.9 s. The fixes of bug 800 changed the schedule of seed 8358, which then passed in 7.8 s without either fix.
On its old schedule the fixes leave 10.09 s, which is still 88 ms late. The first 6.5 s are three epochs that begin after the healing, two of them
with a dead first leader, and the rest drains a backlog of 24 KiB instructions. The simulator counts all of that as one recovery.
