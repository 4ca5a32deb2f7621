# Bug 643: a leader that served only demands stayed

**Found by** an independent model tester. **Fixed.** The credits had deleted the earlier throughput watch. With one lane, such a leader held a member to two bundles a second.

| Option | Verdict |
|---|---|
| Replace a leader after repeated escalations of one member | On paper: one liar could rotate the leaders until another liar leads |
| The same for more than f members | It does not protect a single victim |
| The earlier watch, which checked the leader's own notice of a queue | On paper: a liar fills the lane with its own bundles |
| Demand every bundle through all validators | On paper: 25 copies of the stream |
| A validator checks the victim's share of the lane | On paper: a member can fill its own queue at the leader, and so frame it |
| One validator at a time passes the stream on, in a flow of its own at the leader | Chosen. One copy, and only first-hand evidence |

[lanes.md](../../docs/internals/lanes.md#the-throughput-watch) has the rules. Validators' flows can now take 60% of a busy lane instead of 50%.

**What failed.** The entry replica skipped itself as a validator. With four members the quorum needs its timeout vote, so a single victim stayed starved.
Splitting the demands' half between both flows doubled the inclusion deadline of large bundles, and four censoring leaders then cost 6.5 s instead of 4.2 s (one simulated run).

**Tests.** `StarvingLeaderTest`, which also replaces `ThroughputWatchTest`. One case of that has no successor: a leader at 0.5 MB/s in a lane without earlier load
was replaced after 30 s. A correct leader on a link of 20 Mbit/s is as slow, and an overload must not depose it. That case is now an [expected failure](bug-62-gradual-slowdown.md).

**Limit.** A liar may hold a member to half of an equal share of the lane, or the lane to half of its recent peak, which decays in 14 s ([bug 62](bug-62-limits-against-coalitions.md)).
