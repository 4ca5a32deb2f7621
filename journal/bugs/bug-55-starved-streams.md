# Bug 55: liars that were not overcome

**Fixed** under protocol version 4. A fifth member joins as a [learner](../learners.md), so its record needs three confirmations of four. The rest of this page is older.

**Found by** the project's own simulator campaign. Two of its three parts are fixed, with limits.

## A lane leader served three instructions a second (seed 16258)

**Cause,** traced on `fff5327`. The liar committed one bundle of 96 KiB every 380 ms and announced a queue. The stream was never unserved for
long enough to count as starved. One overloaded lane of two counted as an overloaded cluster, and the other lane, being idle, did not count as better.

**Fix.** `SlowLaneDetector` marks a lane that announces a queue and falls four target delays behind 1 MB/s. Its streams then move if another
lane is idle, which shows that the cluster is not overloaded. The move draws on the repair budget. The seed's instruction is now saved 242 ms after the
healing; it was unsaved after 30 s.

**Failed attempt.** The first version measured each sample with `LogProgress.limitToRunningMs`, which counts nothing after the latest
commit. Most samples were empty, and the seed failed as before.

**Test.** `StarvedStreamTest.aStreamLeavesASlowLeaderForAnIdleLane`. Without this fix it fails just as on `fff5327`.

## The only lane's leader censored one stream

**Cause.** Any committed bundle of a member ended that member's `BundleWatch`.

**Fix.** `StreamWatch` counts how often the leader was forwarded one sequence, and complains at the fourth time. The count restarts whenever a correct leader
could have refused or queued the bundle. Otherwise a member could depose correct leaders by exceeding its own rate limit.

**Test.** `StarvedStreamTest.theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamOfAMember`. Without the fix, the stream is unsaved after 30 s.

**The excuses.** One false overload notice every 2 s restarted that count, and the stream was unsaved after 30 s. A full window or a member near its rate limit had the same effect.
No timeout can tell these from a true queue, so `DemandWatch` judges the order of service instead; [lanes.md](../../docs/internals/lanes.md) has the rule. A correct leader gives a demand
the first claim to its member's rate. It does not exempt it, because lying validators could then make it exceed the limit that the others audit.
The stream is now saved after 5.1 s, and after 7.6 s under constant notices with 2 MB/s of load.

**Tests.** `StarvedStreamTest.theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamAndAnnouncesAQueue` and `...AndAlwaysAnnouncesAQueue` fail without the rule. `DemandWatchTest` also
shows that a flooded correct leader draws no complaint.

**Limit.** The only lane's leader can still serve all streams slowly, as in [bug 62](bug-62-limits-against-coalitions.md). Validators demand one bundle at a time, so a colluding member's bundles delay the victim's turn.

## One member blocks a record (seed 96536): open

**Cause,** traced on `fff5327`. The record adds a fifth member, which raises the quorum to four. The new replica cannot join before the boundary, so all four
old ones must confirm, and the liar never did. The seed's run has since changed, and passes without any fix.

**Why it stays.** A member that does not confirm looks like one that is down, or whose disk hangs. Ordering the record then
stops the log until the new member runs, which is [bug 42](bug-42-hung-disk-ready.md). Counting recent votes as confirmations does not help, because a liar can withhold those too.
We simulated what counting the new, waiting replica would allow: the record was ordered, and the fourth member was down. The log stopped until the new replica had caught up, and then resumed.
That takes as long as a state transfer, so an ordinary crash would turn a refusal into an outage. A fix needs a replica that follows the log before it is a member, which is a new protocol. Replacing the silent member in the same record needs only the other three.

**Test.** `StarvedStreamTest.aRecordIsOrderedAlthoughOneMemberDoesNotConfirmIt` is expected to fail.

## Cost

On links below 1 MB/s, a lone stream with a backlog may move every four target delays, within the repair budget. Forwarded bundles have one more route, and the only lane's leader may queue two more bundles for each validator.
