# Bug 7: expired transfers settled in backdated blocks

**Found by** two independent model testers.

**How it showed.** After an outage of 160 s, a leader whose clock was an hour slow stamped a block with its parent's time, and transfers
that had expired 155 s earlier settled. With one of four replicas down, a slow clock froze the log's time without end.

**Cause.** `TopLayer.isTimely` had an upper bound only. Replicas complained about an old timestamp after they had committed it, and
their complaints were no quorum if the slow leader was needed for one.

**Fix.** A replica votes only if the block, and every ancestor above the block's certificate, is at most two minutes old. The ancestors
matter because a certificate covers them: a liar could otherwise put a fresh empty block on an old full one. Certified blocks, and the
descendants that repeat a certified boundary, are exempt, so they commit after any outage. A refused proposal stays pending, so a
corrected clock votes at once. The late complaint is gone. A replica that is far from the log's time asks its peers for theirs, and fails
`/servingz` if more than `f` contradict it.

**Rejected.** Refusing only blocks that order something. A slow leader would keep committing empty blocks with a frozen time, and the
cluster would look healthy until the next payment.

**Tests.** `LogTimeTest.aSlowLeaderCannotBackdateABlockAfterAnOutage` and `.theLogWaitsWhileItsQuorumNeedsASlowClock`. Both fail without the fix.

**Cost.** A replica whose clock is over two minutes fast no longer votes in tier 2; a slow one did not before. The log waits while no quorum
of clocks agrees. Two new peer messages, which are sent only while a clock or the log's time is in doubt. No stored format changes.
