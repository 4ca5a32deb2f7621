# Bug 10: new disks never got the outcomes above a lost block

**Found by** two independent model testers, on four real replicas.

**How it showed.** After three disks were replaced, only the fourth answered for those outcomes. That stayed so after the block was restored, with `/readyz` at 200.

**Cause.** Outcomes were only ever recomputed, a span without a base state was never executed, and readiness counted only blocks.

**Fix.** Outcomes are addressed by leaf, and a span without a state shares those of the span below, so execution continues into it. Missing ones
are also copied from any one peer, with a range proof against the certified outcome accumulator. A block without its outcomes counts as missing.
No other approach was tried.

**Tests.** `LostBlockTest.everyReplicaIsWholeOnceALostBlockIsRestored` and `eachNewDiskGetsEveryItemFromThePreviousOneAlone`, and `RandomRepairTest`.

**Cost.** `/readyz` also waits until backfilled blocks have their outcomes. Not measured.
