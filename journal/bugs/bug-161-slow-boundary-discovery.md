# Bug 161: a replica that had missed a key change rejoined late

**Found by** the project's simulator: `simulate --seed 210639 --governance` recovered in 7.2 s instead of 5.

**Cause.** The quorum needed a replica that had missed the last record, so its peers refused it. Every two timeouts it asked one random member for
boundaries. That could be itself or the member that was down, so half of the attempts were useless. The server did the same.

**Fix.** It asks three other members at once. The server and the simulator share that choice. The seed then recovered in 4.3 s.
With a third of a large cluster useless, an attempt still fails in about 4% of draws, by calculation, instead of 33%.

**Test.** `GovernanceSimulationTest.aQuorumThatNeedsAReplicaWhichMissedItsOwnKeyChangeResumesInTime` fails without the fix.

**Cost.** While nothing commits, a replica opens three TLS connections in two timeouts instead of one.
