# Bug 1110: no plan resumes from a backup once over a third of the members have rotated their keys

Open. **Found by** an independent model tester.

**Cause.** A plan, and the first block of its term, need the vote keys of a quorum of the backup's epoch.

**What has changed.** A plan now [carries the rotations](bug-1048-plan-reinstates-revoked-key.md), and the rotated replicas [start](bug-1121-emptied-voters-with-rotated-keys.md). With at most `f` of them the plan ignores those members, and they vote again once its term has begun (one run on real processes).

**What remains.** With more, the old epoch has no quorum. Its last boundary would have to be certified with the keys of the configuration *after* the carried changes. One epoch would then have two key sets, in the engine, in the transport's and clients' pinned certificates,
and in both verifiers. Those would also have to verify each carried change themselves, which they cannot for a promotion or a site switch without the discarded boundaries. It was not attempted.

**The procedure no longer leads there.** The product never deletes a key. The guide told members to destroy the old keys right after `submit`, and only the page on recovery asked for new backups, afterwards. A rotation now ends in the other order: first the backup, then the keys.
So each member that keeps backups has either its old keys or a later backup. The bug now needs the loss of every such later backup too, or of the old keys themselves.

A check in the product was rejected on paper: it cannot know which backups exist. So was keeping old keys for ever, since a quorum of them can forge a history.

**Tests.** `GovernanceCommandsTest.aPlanResumesFromABackupThatPrecedesTwoUnfinishedRotations` shows that a plan works until the keys are destroyed. It needed no change of the code, and held in one run on real processes. `aPlanResumesFromABackupThatPrecedesTwoRotations` is still expected to fail.
