# Bug 1623: a new disk does not get the outcomes of a gap's last block

Open. **Found by** `LostBlockTest`, after a change of timing.

**Symptom.** All replicas have lost one segment and the log's hashes, so their logs have a gap. Old disks still serve the outcomes of the gap's last block, from its detached record. A new disk reports that it needs no other disk, but cannot serve them.
Replacing every disk thus loses those outcomes. That block's instructions were lost already.

**Cause.** Not traced to the end. The new disk lacks no outcome leaf, so it probably lacks the block's runs, which map an index to that leaf. Their proof may need a lost hash.

**Test.** None that fails with every trace, since the gap's last block must have instructions. `LostBlockTest.copiesTheBlocksAboveRootsThatWereLostWithTheirBlocks` leaves those outcomes out. Remove that exception with the fix.
