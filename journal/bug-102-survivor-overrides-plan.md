# Bug 102: a replica that returned after a recovery plan moved the others to the discarded log

**Found by** an independent model tester, on `fff5327`.

**How it showed.** Three of four members resumed from backups by a plan, and saved a new payment. The fourth then started with its longer log. The three installed its snapshot and lost the payment,
or exited at every start.

**Cause.** A plan that gives up blocks leaves two certified logs, and nothing said which one the members had chosen. The longer one won.

**Fix.** Only the resumed log can contain a nonce that the plan names. The signed plan with such a committed block is a `ResumptionProof`. Replicas store it, send it to each member until that confirms, and meanwhile ignore the members that the plan
does not name. A replica whose log has another block at that height exits with code 2.

| Rejected on paper | Why |
|---|---|
| Stop any replica that is above a plan when it first sees it | A liar could stop all replicas with a plan that was signed but not used |
| Require that a snapshot extends the local log | It does not stop the exits, and cannot say which side must yield |
| A new signing domain after a plan | It is the complete fix, but changes every receipt and verifier |

**Still open.** The discarded certificates stay valid. A liar that holds them can confirm falsely and present them. The returning replica also serves boundaries through the client API until it meets a peer.
A discarded log that ends more than one block below the proof's block is not recognised by the proof.

**Test.** `DiskLossTest.aReplicaWithALogThatAPlanDiscardedStopsAndLeavesTheOthersUnchanged`. `.aFaultyReplicaCannotSpreadALogThatAPlanDiscarded` is expected to fail.

**Cost.** Two peer messages. After a plan, and only then, each replica sends the proof to every other. A member that was absent is ignored for a round trip.
