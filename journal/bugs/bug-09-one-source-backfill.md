# Bug 9: one surviving copy was not enough above a lost block

**Found by** the project's own promise check ([promise-check.md](../promise-check.md)).

**How it showed.** Above a block that all had lost, a new disk needed equal answers from more than `f` peers with indexes. With fewer, replacing
disks destroyed the last copy of later entries. If commit records were lost too, up to two intact blocks were not copied, and the intact batches of a
damaged block never were.

**Cause.** Sequencing needs the stream counters, no certificate covers them at an arbitrary height, and so they were taken by vote.

**Fix.** The counters are no longer copied. A block's log root certifies its runs, and the runs give the counters. `PeerSweep` asks each peer for
the missing roots, proven against the accumulator above the gap, and for its next block's runs and intact batches. Backfill tries each unknown
counter at the stream's lowest bundle and keeps the result only if it gives the certified root; otherwise it has the sweep fetch the runs.
A block that starts a span is served from its detached commit record.

Equal counts of missing blocks never showed that two replicas lack the same things. `/readyz` now names the members that have not answered that they
have nothing more.

**Rejected on paper.** Deriving the counters downward from the snapshot cannot cross a second hole. Starting the span below the first intact block
would trust the source on whether that block is empty, since its parent's log root is lost.

**Tests.** `LostBlockTest.eachNewDiskGetsEveryItemFromThePreviousOneAlone`, `newDiskGetsEveryItemAlthoughAllSourcesButOneLie` and
`listsAMemberAsASourceUntilItHasEveryItemOfThatMember`, and `RandomRepairTest`.

**Cost.** New peer messages, log record kind 9, and `gap-nodes-N.index`. A replica with a missing block keeps asking one peer per block timeout.
The signatures in a damaged block's batches are verified on the protocol thread. Speed was not measured.

## Three cases that the first fix left

| Case | Cause | Fix | Test |
|---|---|---|---|
| A block's only certificate was in the hole, and at most `f` members have the block | Nothing proves one source's proposal, and the store kept entries only under a proposal | The certified log root proves the runs without it. They are stored by leaf index (`BlockRuns`), and reads address them by an alias height | `LostBlockTest.copiesBlocksWhoseCertificateIsLostFromOneSource` |
| A lost block's root is lost everywhere too | An index file had the only copy. Without it, no run above verifies | The root is appended to the log when the block is found lost. If both go at once, `BatchChainCopy` copies the batches above by certificate and hash chain, and a span starts from proven peaks wherever the source has them | `keepsOtherEntriesAfterALostBlocksRootIsLostEverywhere`, `copiesTheBlocksAboveRootsThatWereLostWithTheirBlocks` |
| The outcomes of a block above 4 Mi instructions | One message for each block | They travel in parts, bounded by the verified runs and checked against the proven leaf | `TransferLimitsTest.sendsTheOutcomesOfALargerBlock` |

A source also sent no outcomes at all if only the last ones of a range were unprovable; it now sends a provable prefix.

**Rejected on paper.** Storing the source's proposal as unverified would let a liar choose the height under which the runs are indexed.
A certificate in every commit record would not help the history that exists.

**No fix is possible** for data whose every link to a certificate is lost on all replicas: a true copy and a forged one are then indistinguishable, also
to clients. [catch-up.md](../../docs/internals/catch-up.md#blocks-that-no-peer-has) lists it. Its holder stays on the list of sources.

**A lead that was not real: forged outcomes.** An outcome leaf's hash is computed from its codes when it is decoded, and is then proven against the
certified accumulator. `newDiskGetsEveryItemAlthoughAllSourcesButOneLie` now forges codes and their log indexes too. `BlockCopyTest` offers false peaks,
leaves, counters and state digests.

**Cost.** Log record kind 10, three peer messages, and one `gap-nodes-N.index` for each damaged range. A sweep asks for each non-empty missing block twice.
Above a lost root it takes several round trips for each block and peer, and 80 bytes of heap for each block.
These cases were shown in the simulator, not on real processes.
