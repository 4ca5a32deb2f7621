# Bug 11: an interrupted backfill dropped commit certificates

**Found by** an independent model tester, on four real replicas.

**How it showed.** After repeated kills during a backfill, or an outage during a repair, a ready replica could neither prove a block's bounds nor supply a new disk.

**Cause.** Only the last block of an answer was stored with a certificate, and restoring a range from the top stored none. Readers give up after 1,024 blocks.

**Fix.** A block normally carries the commit certificate of its grandparent. Backfill verifies that one, and stores it with each non-empty block and
every 33rd empty one. Restoring from the top is gone, and empty blocks count as progress. Where a store of 0.2.0 has no certificate within 1,024
blocks, proofs and answers to peers take one from the blocks themselves.

**Rejected on paper.** Storing the carried certificates unverified: a vote vouches for the certificate in its own block, and the fix should not depend on more.

**Test.** `LostBlockTest.repeatedlyKilledBackfillLeavesACopyThatSuppliesANewDisk`.

**Cost.** One BLS verification on the protocol thread for each non-empty block that is backfilled. Not measured.
