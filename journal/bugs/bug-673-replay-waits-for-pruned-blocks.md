# Bug 673: a replica waited for a replay of pruned blocks

Seed 9 of `RetentionTest.keepsEveryInvariantUnderRandomFaults` resumed after 5.5 s instead of 5. Its quorum needed a replica that was 60 blocks behind, more than the period of 3 s.
That replica asked four live peers for a state at least 300 blocks ahead, lost two timeouts to each of two dead ones, and asked for any later state only once its replay had stalled for four timeouts.

It now asks for any later state at once if its last block is a retention period old. With a period above about 30 s, such a replica was usually far enough behind anyway.

**What remains.** A request for an offer to a dead peer costs two timeouts.
