# Bug 188: replacing disks destroyed the intact batches of a lost block

**Found by** an independent model tester, on four real replicas. It is a further case of [bug 9](bug-09-one-source-backfill.md).

**How it showed.** A hole took a block's proposal and commit record on all replicas, and left its batch. Every `/readyz` said that no member had more,
and after the disks were replaced none had the instruction's bytes.

**Cause.** A source offered only the batches that an intact record lists.

**Fix.** A sweep ends by copying the peer's orphans: the batches that were uncommitted at a hole. The hole usually has their successors too, so no hash
chain proves them. They are checked by their clients' signatures, used only once a trusted hash names them, and limited to 64 MiB from each peer for each start.

**Rejected on paper.** Keeping their holder on the list would leave operators without a signal after nearly every hole.

**Tests.** `LostBlockTest.newDisksKeepAnIntactBatchWhoseBlockIsLost` and `BlockCopyTest.copiesOrphansOnlyWithinThePeersBudget`.

**Cost.** Log record kind 11 and two peer messages. While a block is lost everywhere, liars can make a replica store their budgets, which can keep honest peers on the list.
