# Bug 51: a replica that missed a change of its own keys or address could not start

**Found by** independent model testers, on `fff5327`.

**How it showed.** After a missed address change every start exited with 1. With valid keys it exited with 2, which systemd never restarts, if its peers were briefly
unreachable or if it passed a configuration between two rotations. A new port that was in use at the boundary was never bound.

**Cause.** The last known configuration was taken for the latest. A start stopped fetching at the first one that listed its keys, a running replica gave up at the first one that did not,
and both addresses had one attempt together.

**Fix.** Missing keys, at a start or later, and a failed bind at a start make the replica fetch boundaries from a quorum first. It exits with 2 only if a quorum has answered, and
otherwise with 1. `f + 1` answers were rejected as proof: those members may all lag or lie. The two addresses are bound independently, and retried every 2 s.

**Tests.** `GovernanceCommandsTest.aReplicaThatMissedTheChangeOfItsAddressStartsOnTheNewOne`, `.aNewPeerAddressIsBoundOnceItIsFree` and
`.aReplicaThatMissedRotationsGivesUpOnlyIfAQuorumKnowsNoLaterOne`.

**Cost.** Wrong keys give exit code 1 instead of 2 while no quorum runs, and a start that fails takes as long as asking the peers.
