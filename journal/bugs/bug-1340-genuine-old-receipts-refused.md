# Bug 1340: both verifiers refused genuine receipts of 0.2.0

Fixed, and in no release. **Found by** an independent model tester. On a cluster of 0.2.0 with another member's 100 instructions/s, and no plan, `verify` refused 8 of 8 receipts of `submit --wait-outcome`, even their indexes.

**Cause.** The fix of [bug 1140](bug-1140-clients-mix-logs-without-terms.md) made a file invalid if no log root tied its outcome to its instruction. On a busy log none does.
Its journal file listed that as a cost, though it broke the promise that stored receipts stay valid. Every genuine receipt in the tests was of an idle log.

**Fix.**

- Such a file is valid for its index and time, and has no outcome. Both verifiers print `outcome NOT PROVEN`, the cause, and the command that renews it. An export keeps the whole file. `proveOutcome` still fails rather than return such a receipt.
- There is a third link. A state summary names its last executed block by hash. If the instruction's certificate commits that block, both are of one chain, and the outcome is proven.

The third link needs the saved checkpoint to be at the summary's height, and a summary follows every fourth block. It holds for all 8 of the tester's files, but for only 2 of 16 from a second cluster.

**What such a file cannot prove.** If the summary is of a later block, the file has neither the blocks between the two nor a path between their log roots. The discarded log's outcome would look the same.
A small difference in height or time proves nothing: a plan can follow any block, and the file's author picks the certificates. A program that reads the file's own `outcome` field after a successful verification takes an unproven claim.

**Tests.** `ReleasedReceiptTest` and the Node verifier's tests read one genuine receipt of each kind from `verifier/testdata/busy-0.2.0`. The build before this fix refused both files.
`TermlessPlanTest` and the Node test with a real plan's receipts expected an exception for a mixed file. They now expect no outcome, and the cause.

`ReleasedUpgradeTest` failed once under load, because a receipt of 0.2.0 had no outcome. It now follows the upgrade step for such a file, and requires the same index and outcome.
An independent model tester confirmed that the old test pinned the removed rule, and noted that a needlessly unproven outcome now passes it.

**Cost.** Such a receipt loses its offline proof of the outcome, for good once its block is pruned. That is an exception to the promise that stored data opens whole. None in availability. Speed was not measured.

**On real processes.** The tester's script, unchanged, held in one run: 8 of 8 receipts of a busy cluster of 0.2.0 were valid. After upgrades to version 5, all 8 were renewed, on an idle and on a busy log.
