# Bug 1143: voters waited at a lost block for a paused source

**Fixed. Found by** an independent model tester, who saw it twice, and reproduced in the simulator. One voter had installed the damaged source's snapshot when that source paused. The other two stayed at the lost block, so the plan waited. Nothing was lost.

**Cause.** A replica offered an installed snapshot only after it had backfilled that snapshot's block, and only the source had the blocks below it.

**Fix.** It takes the block and the log's accumulator from the base of the span, which is all that an offer needs.

**Test.** `DamagedSourceTest.theOtherVotersTakeTheSnapshotFromAPeerWhileTheSourceIsPaused`, which failed before with one copy.

**Cost.** None.
