# Bug 58: uncommitted work of 0.1.0 could stall the upgrade

**Found by** an independent model tester (the batch), and in the project's own changelog (the bare quorum).

**How it showed.** A batch of about 2,600 bundles, committed in its lane by 0.1.0, was refused by the replicas that lacked it, and the lane stalled. The changelog also warned that a replica
without an interrupted boundary block could not vote until it committed.

**Cause.** Rules of 0.2.0 were applied to what a quorum of 0.1.0 had accepted: the limit of 2,048 bundles, and the new order of leaders, by which the boundary's seed signature is checked.

**Fix.** A pulled batch of an epoch at protocol version 1 is exempt from the limit. A block at or below the highest certificate is held even if its header fails the local checks,
as a committed one already was. Its checkpoint is still recomputed. No attempt failed.

**Tests.** `ReleasedBatchTest` and `BlockProcessorTest`. The interrupted boundary was not reproduced on real processes.

**Cost.** Until a cluster leaves protocol version 1, one pulled message can again cost more than 2,048 signature checks.
