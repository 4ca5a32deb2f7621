# Bug 55: liars that were not overcome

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

**Limit.** With a single committee there is no lane to move to. A liar can then be slow, or keep an excuse alive by filling its lane or by
repeating the member's bundles. It needs no load: one false overload notice every 2 s restarts the count, and the stream is unsaved after 30 s.
`StarvedStreamTest.theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamAndAnnouncesAQueue` shows that, and is expected to fail.

## One member blocks a record (seed 96536): open

**Cause,** traced on `fff5327`. The record adds a fifth member, which raises the quorum to four. The new replica cannot join before the boundary, so all four
old ones must confirm, and the liar never did. The seed's run has since changed, and passes without any fix.

**Why it stays.** A member that does not confirm looks like one that is down, or whose disk hangs. Ordering the record then
stops the log until the new member runs, which is [bug 42](bug-42-hung-disk-ready.md). Counting recent votes as confirmations does not help, because a liar can withhold those too.
A fix needs the new replica to confirm before it is a member, which is a new protocol. Replacing the silent member in the same record needs only the other three.

**Test.** `StarvedStreamTest.aRecordIsOrderedAlthoughOneMemberDoesNotConfirmIt` is expected to fail.

## Cost

On links below 1 MB/s, a lone stream with a backlog may move every four target delays, within the repair budget. No message or format changes.
