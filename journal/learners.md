# New members start as learners

**Problem.** A new member counted toward the quorum from its record on. Four members that became five then needed all four old ones
until the new replica had caught up (bug 61). A check before the record guarded against that, and so let one silent member block the record (bugs 55 and 289).

**Decision.** A record admits a learner, and a second boundary promotes it on its own signed statement.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who promotes | The learner. Governance has approved its vote already | A second record would take a quorum's signatures again, days later, and would not show that the replica is up |
| Where it is ordered | In `NextEpoch`, beside the record | An instruction would need the client key on the replica, and offline verifiers see only boundaries |
| The configuration's number | It stays | Raising it would let a learner void a proposal that is being signed |
| What "caught up" means | The timestamp of its last block is within eight block timeouts of the boundary's | A distance in blocks: a lying leader can make blocks quickly until each promotion has expired. The learner's own clock: it may be two minutes off |
| How it follows | It pulls from a random voter each round trip | A position in the relay trees would put an unproven replica on the voters' path. The last helpful peer could keep it behind by short answers |
| Its first vote | The process that signed the promotion votes at once | The usual recovery needs its nonce to commit, which three of five cannot do. With one member down, the promotion itself would then stop the log |

The promotion's nonce is an ordinary start nonce, so a second formatted directory of the member sees that it is not the first, and does not resume from its disk.

A lying learner could depose correct leaders with promotions that expire on their way. Voters therefore judge the leader only by a promotion that had half its lifetime left.

**What stays of the check.** We first meant to delete it. It has two other jobs: an upgrade needs a quorum of staged builds, and removing two of seven members while two others
are down leaves three of five. It now asks for a quorum of the next configuration's voters and counts the members that the record changes. That quorum leaves out at least one voter.

**Cost.** A member whose keys are rotated counts before it has shown that it holds the new ones. If it does not, while `f` others are down, the log waits until one of them is repaired;
0.3.0 refused that record. A cluster of four replaces a member in two records instead of one. Each addition ends two epochs.

**Found on real processes.** The promoted member was drawn as its lane's first leader, and lost that view. It now has the last turn, like a member that a record has changed.

**Found under load.** The first version asked for its promotion whenever it knew of at most 16 missing blocks, which also holds at the end of each long answer.
In simulations of 28 and 31 members at 48 MB/s on the continental network, it was promoted while 38 and 62 blocks behind. It now also requires that the latest answer
was short, and was then at most 8 blocks behind in the first one-second sample after its promotion (28, 31 and 34 members). These were single runs, and no test in the repository repeats them.

**The remainder of bug 61.** Five members tolerate one liar. If three could commit, the quorums {a, b, x} and {c, d, x} could each commit while the other pair is cut off, and a lying x would
fork the log. Neither side can tell that run from one in which the other pair has crashed. So four must sign, and the log waits while two are silent. No condition on the promotion helps, since a replica can meet any and then crash.
`LearnerTest.theLogWaitsAndLosesNothingIfAPromotedMemberCrashesWhileAnotherIsDown` shows the wait, and that either replica's return ends it.
