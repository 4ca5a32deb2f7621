# Bug 31: a replica was ready although it had lost a block

**Found by** an independent model tester, on four real replicas.

**How it showed.** After an earlier repair, a hole with two batches 270 blocks apart cost "1 blocks", and `/readyz` passed without the second.
Separately, a restored segment made the number of missing blocks negative, which hid later losses.

**Cause.** The search for a hole's blocks stopped 256 blocks after its last hit, but a repair appends commit records far from their batches.
Every later scrub skipped the known hole. A restored segment let a span grow beyond the base of the next, and the overlap was counted twice.

**Fix.** Ranges that a repair may have appended are searched to their end. The scrub also checks each current commit record against the known
holes, which covers a batch that waited over 256 blocks to be ordered. A span's heights end at the next base, and only gaps are summed.

**Rejected on paper.** Skipping a snapshot record that the span below has passed would orphan its state, which may lie above another lost block.

**Tests.** `DamageTest.findsEveryBlockOfAHoleAfterAnEarlierRepair` and `restoredRecordDoesNotMakeSpansOverlap`.

**Cost.** In a store that has had detached blocks, each new hole costs one read of all later commit records. Not measured.
