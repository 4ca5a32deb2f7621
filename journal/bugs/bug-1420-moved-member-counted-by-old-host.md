# Bug 1420: `submit` counts a moved member by its old host

**Found by** an independent model tester, on real processes, in four runs of four. It is what the fixes of [bug 1234](bug-1234-carried-rotation-without-keys.md) and [bug 1407](bug-1407-key-quorum-counts-absent-sites.md) have missed.

**Symptom.** After the backups, one of four members moves to another host with new keys, and a second rotates its keys. The second is restored without its new keys. `recovery submit` accepts the plan that carries both changes, and the log stops after its boundary.
It does so although the new host runs too, on an empty disk. If the second member has its new keys, the log resumes.

**Cause.** `RecoveryHandler.lacksNextKeys` is false if the peer address changes, since the keys are on the new host, and `RecoveryClient.canVoteInTerm` accepts the old process's nonce. So the member counts toward the quorum with keys.
But that process exits at the boundary, and the plan does not name the new one.

**Fix.** A site whose peer address changes reports that it cannot vote, so `submit` refuses the plan while the members can still act. That also closes the known way into [bug 1422](bug-1422-second-plan-does-not-reach-moved-host.md).

**Test.** `CarriedChangesTest.theOldHostOfAMovedMemberDoesNotCountTowardTheQuorumWithKeys`, which was an expected failure and is unchanged.
