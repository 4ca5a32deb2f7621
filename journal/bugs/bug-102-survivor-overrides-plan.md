# Bug 102: a replica that returned after a recovery plan moved the others to the discarded log

**Fixed,** mostly in 0.4.0: a plan [names the certificates that it gives up](bug-333-plan-ignores-offline-replica.md). "Still open" below describes 0.3.0.

**Replicas now [copy nothing before a plan](../copying-after-a-plan.md),** so a liar that the plan ignores can no longer feed them blocks or boundaries.

**The last case** halted the log: a liar that a plan named as its source supplied only a snapshot, from whose block no view can start. Under a plan, `PlanBaseDownload` now holds a snapshot in memory until its source has also supplied the next committed blocks
with their batches, up to one that carries the certificate of a block at or above it. The block that certifies the state always does. Forbidding snapshots under a plan was rejected, since a pruned or damaged source has nothing else.
The tests are `DiscardedLogTest.aSecondPlanNeedsNoRestoreAfterALyingSourceHasSuppliedOnlyItsSnapshot`, which was an expected failure, and `.aSnapshotIsNotInstalledUnderAPlanWithoutACertifiedBlockAboveIt`.
It costs a few round trips, not measured. By reading: if damage cuts the only source's log off within the few blocks between its snapshot and that block, the snapshot is of no use, and the others must be able to replay.

**Found by** an independent model tester, on `fff5327`.

**How it showed.** Three of four members resumed from backups by a plan, and saved a new payment. The fourth then started with its longer log. The three installed its snapshot and lost the payment,
or exited at every start.

**Cause.** A plan that gives up blocks leaves two certified logs, and nothing said which one the members had chosen. The longer one won.

**First fix.** Only the resumed log can contain a nonce that the plan names. The signed plan with such a committed block is a `ResumptionProof`. Replicas store it, send it to each member until that confirms, and meanwhile ignore the members that the plan
does not name. A replica whose log has another block at that height exits with code 2.

| Rejected on paper | Why |
|---|---|
| Stop any replica that is above a plan when it first sees it | A liar could stop all replicas with a plan that was signed but not used |
| Require that a snapshot extends the local log | It does not stop the exits, and cannot say which side must yield |
| A new signing domain after a plan | It is the complete fix, but changes every receipt and verifier |

Testers broke that fence four times (bugs 131, 132, 134 and 136), and a liar could confirm falsely and present the discarded certificates.

**Fix.** [Terms](bug-136-new-disk-adopts-discarded-log.md) replaced it. Once a plan has committed, the discarded certificates are refused from any sender.

**Still open.** Before that commit, a replica follows a higher certificate than the plan's. A liar that shows one and withholds its block blocks the plan until it is cut off. If it feeds blocks to some replicas while the others commit, those exit with code 2.
Nothing that was saved after the plan is lost.

**Failed attempt.** A prototype rebuilt the engine when it got the plan, and ignored every earlier term's certificate above the plan's. The plan then committed despite the liar.
With an honest survivor whose blocks were 20 s late, it discarded the committed blocks 22 to 200, which the present rule keeps. Until its blocks arrive that survivor sends what the liar sends,
so any timeout that overcomes the liar loses a slower survivor's saved instructions. The higher certificate also shows that the signers knew too little, so the replicas wait.
Only the members can give that data up. A plan that names the certificate to give up would spare them the cut-off and the restart; it needs new report and plan formats, and was not built.

**Tests.** `DiskLossTest.aReplicaWithALogThatAPlanDiscardedStopsAndLeavesTheOthersUnchanged`, and `.aFaultyReplicaCannotSpreadALogThatAPlanDiscarded`, which failed with the fence.
`DiscardedLogTest.aLiarThatShowsCertificatesWithoutBlocksDoesNotBlockAPlan` is expected to fail, and `.aPlanKeepsTheBlocksOfASurvivorThatShowsCertificatesFirst` failed with the prototype.

**Cost.** See bug 136.
