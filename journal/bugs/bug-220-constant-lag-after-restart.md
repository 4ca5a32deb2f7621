# Bug 220: a restarted replica could stay about 28 blocks behind under steady load

**Found by** the project's simulator: on `2de0d0ab`, `simulate --seed 2439` failed `AllReplicasRecover`. The seed passes on later commits, which kept the cause.

**How it showed.** Member 1 restarted at 21 s and installed a snapshot. From 30 s to the end at 66 s it was 27 or 28 blocks behind, and it ended with 14 blocks
of its gap missing. Backfill does not run while the lag exceeds `TopLayer.CATCH_UP_BLOCKS` (16). By the code, `/readyz` fails meanwhile.

**Cause.** `OrphanBuffer` kept the newest 64 pushed batches, and `LaneRepair` fetches only the gap below them. While that request is outstanding, new batches
evict the oldest, so the answer ends below a new gap. In the trace, each request took 360 ms and fetched 7 batches, and 7 more were evicted meanwhile.
That repeats while the lane keeps producing batches, and the lag is too small for a snapshot.

**Fix.** While the parent of the oldest buffered batch is the target of the lane's request, a full buffer evicts its newest batch instead. The answer then connects
the whole buffer, and the next gap is only what arrived during one request. A liar's chain stays only until the lane requests another batch.

**Test.** `OrphanEvictionTest.catchesUpAfterTheBufferHasFilled`. With round trips of 140 ms, it drops a restarted replica's batch requests for 3 or 6 s.
Before the fix, the lag was 27 or 28 blocks 30 s later.

**Failed attempt.** A buffer of 1,024 batches also passed, but only moves the threshold, and the buffer has a byte limit too.
Fetching beyond the gap was rejected on paper: it sends the buffered batches twice.

**Cost.** None. The dropped batches are fetched instead of the evicted ones.
