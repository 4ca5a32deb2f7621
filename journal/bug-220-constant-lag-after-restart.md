# Bug 220: a restarted replica can stay about 28 blocks behind under steady load

**Open.**

**Found by** the project's simulator: on `2de0d0ab`, `simulate --seed 2439` failed `AllReplicasRecover`. The seed passes on later commits, but the cause remains.

**How it showed.** Member 1 restarted at 21 s and installed a snapshot. From 30 s to the end at 66 s it was 27 or 28 blocks behind, and it ended with 14 blocks
of its gap missing. Backfill does not run while the lag exceeds `TopLayer.CATCH_UP_BLOCKS` (16). By the code, `/readyz` fails meanwhile.

**Cause.** `OrphanBuffer` keeps the newest 64 pushed batches, and `LaneRepair` fetches only the gap below them. While that request is outstanding, new batches
evict the oldest, so the answer ends below a new gap. In the trace, each request took 360 ms and fetched 7 batches, and 7 more were evicted meanwhile.
That repeats while the lane keeps producing batches, and the lag is too small for a snapshot.

**Test.** `OrphanEvictionTest.catchesUpAfterTheBufferHasFilled` is expected to fail. With round trips of 140 ms, it drops a restarted replica's batch requests for 3 s,
and the lag is 27 blocks 30 s later. Of eight durations from 0 to 8 s, two (3 s and 6 s) left a lag of 27 or 28, and the others a lag of 1.

**Attempts.** With a buffer of 1,024 batches, all eight ended with a lag of 1. That confirms the cause, but only moves the threshold, and the buffer also has a byte limit.
Not tried: keeping the orphans next to an outstanding request's target, or fetching beyond the gap when the buffer is full.
