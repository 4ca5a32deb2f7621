# Bug 1110: no plan resumes from a backup once over a third of the members have rotated their keys

Open. **Found by** an independent model tester.

**Cause.** A plan, and the first block of its term, need the vote keys of a quorum of the backup's epoch.

**What has changed.** A plan now [carries the rotations](bug-1048-plan-reinstates-revoked-key.md), and the rotated replicas [start](bug-1121-emptied-voters-with-rotated-keys.md). With at most `f` of them the plan ignores those members, and they vote again once its term has begun (one run on real processes).

**What remains.** With more, the old epoch has no quorum. Its last boundary would have to be certified with the keys of the configuration *after* the carried changes. One epoch would then have two key sets, in the engine, in the transport's and clients' pinned certificates,
and in both verifiers. Those would also have to verify each carried change themselves, which they cannot for a promotion or a site switch without the discarded boundaries. It was not attempted.

**Test.** `GovernanceCommandsTest.aPlanResumesFromABackupThatPrecedesTwoRotations`, which is expected to fail.
