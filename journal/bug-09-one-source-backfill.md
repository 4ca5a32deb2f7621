# Bug 9: one surviving copy was not enough above a lost block

**Found by** the project's own promise check ([promise-check.md](promise-check.md)).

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

**Still open.** Three cases, listed in [catch-up.md](../docs/catch-up.md#blocks-that-no-peer-has), are not copied. In each the holder stays on the
list, so the documented procedure keeps its disk. For blocks whose only certificate is lost, nothing proves one source's timestamp, on which outcomes depend.
If a hash on a Merkle path is lost everywhere, no proof over that path exists (`LostBlockTest.keepsOtherEntriesAfterALostBlocksRootIsLostEverywhere`,
expected to fail); copying the entries whose paths avoid it was not attempted. Nor was splitting one block's outcomes over several messages.

**Tests.** `LostBlockTest.eachNewDiskGetsEveryItemFromThePreviousOneAlone`, `newDiskGetsEveryItemAlthoughAllSourcesButOneLie` and
`listsAMemberAsASourceUntilItHasEveryItemOfThatMember`, and `RandomRepairTest`.

**Cost.** New peer messages, log record kind 9, and `gap-nodes-N.index`. A replica with a missing block keeps asking one peer per block timeout.
The signatures in a damaged block's batches are verified on the protocol thread. Speed was not measured.
