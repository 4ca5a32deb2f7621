# Bug 30: repair deleted state that could not be recomputed

**Found by** an independent model tester, on four real replicas.

**How it showed.** All replicas lost one executed batch. If each had repaired a byte earlier, harmless damage to an obsolete record then made all
delete their ledger, and the log halted. Separately, a paused replica installed a snapshot and discarded its outcomes above the lost block.

**Cause.** The store took everything but the log for recomputable, which is false above a lost block. Any rebuild deleted all execution
snapshots, and the outcomes with them. Two paths caused needless rebuilds: a hole without blocks after an earlier repair, and executing the
earlier span again from its stored snapshot. The same mistake deleted the files of a span whose first record was damaged, discarded all
outcomes for one damaged byte, and truncated `log-nodes.index`, which has the only copy of a lost block's root.

**Fix.**

- No rebuild deletes an intact snapshot, outcome or Merkle node. Outcomes have a checkpoint of their own, in two copies, and are repaired leaf by leaf.
- A snapshot holds its block, the boundaries and the log accumulator. If replay stalls below it, the replica installs it like a peer's.
- In the resulting gap, a block that lacks a batch is indexed as lost. Above lost commit records, a span starts from the old node file.
- The certified state is stored as soon as a lost block is known, and before a peer's snapshot replaces the live state.
- Execution of old blocks waits at a missing one.

**Rejected on paper.** Letting the last span continue over a lost block needs exact stream counters from indexes that may be the damaged part.
Writing hints before each rebuild needs an intact index checkpoint and a second pass over the log.

**Tests.** `LostBlockTest.keepsTheLedgerAndAllItemsWhenEveryReplicaRebuilds` and `keepsItsOutcomesAboveALostBlockWhenItInstallsASnapshot`,
`DamageTest.isolatesHarmlessDamageAfterAnEarlierRepair`, and `RandomRepairTest`.

**Cost.** Four more syncs for each execution snapshot, on the execution thread. A rebuild reads all outcomes. Release 0.2.0 cannot open the new
snapshot header or index checkpoint. The files of a lost span stay on the disk. Speed was not measured.
