# What a plan cannot keep

A review listed four limits of recovery plans as possible bugs.

| Claim | Result | Test |
|---|---|---|
| A lost replica that restarts during a plan may copy given-up blocks (bug 472) | Refuted by two simulated runs, with and without snapshots. It has no plan and no quorum of witnesses, so it gets no lease. It copies nothing, and joins the resumed log | `DiscardedLogTest.aLostReplicaThatRestartsDuringAPlanCopiesNoGivenUpBlock` |
| No plan resumes without giving up data if no survivor holds the highest certified block | No protocol can do otherwise. The survivors hold the same bytes whether or not that block committed, and a certificate has only its hash. The plan refuses until the members name the height | `DiscardedLogTest.aLiarThatShowsCertificatesWithoutBlocksDoesNotBlockAPlan` |
| The same if a backup's snapshot is newer than its log (bug 182) | With today's files, one liar could invent that block and state, so the plan refuses. This is no impossibility: a snapshot could be stored with a certified block above it, as a [download under a plan](bugs/bug-102-survivor-overrides-plan.md) now is. That was not built | `DiskLossTest.noPlanIsDraftedBelowASnapshotThatEndsALog` |
| Nobody copies the last log while the members sign | Emptied replicas cannot tell that log from a discarded one ([bug 136](copying-after-a-plan.md)), so they must not adopt it. A passive second copy is possible, and is the backup that the procedure asks for | `DiscardedLogTest.newDisksThatFormAQuorumWithAHolderDoNotCopyItsLog` |
