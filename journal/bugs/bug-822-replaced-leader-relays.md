# Bug 822: a leader that had resigned for its slow link relayed its successor's batches

**Found by** tracing simulated throttled leaders. **Fixed.**

**Cause.** Its view answer was small enough to pass, so the first relay topology counted it as present. Its request for an exemption could not arrive before that topology.
With twelve such lanes, most replicas had a throttled relay parent in some lane, and each block waited for their fetches.

**Fix.** A new leader exempts its predecessor for one lease, while enough other relays remain.

**Test.** `LaneLeaderTest.replacedLeaderIsNoRelayInTheFirstTopologyOfItsSuccessor`. [Figures](../failover-tails.md).
