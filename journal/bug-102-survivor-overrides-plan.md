# Bug 102: a replica that returned after a recovery plan moved the others to the discarded log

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
Nothing that was saved after the plan is lost. Binding replicas to the plan's certificate was rejected on paper: it would give up saved instructions that a late, honest survivor still offers, and the liar can show its certificate before the draft anyway.

**Tests.** `DiskLossTest.aReplicaWithALogThatAPlanDiscardedStopsAndLeavesTheOthersUnchanged`, and `.aFaultyReplicaCannotSpreadALogThatAPlanDiscarded`, which failed with the fence.
`DiscardedLogTest.aLiarThatShowsCertificatesWithoutBlocksDoesNotBlockAPlan` is expected to fail.

**Cost.** See bug 136.
