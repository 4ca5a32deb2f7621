# Bug 49: a client's large transfers restarted for ever

**Found by** independent model testers. At 4 to 20 Mbit/s, a 1 MB payment, a follower, eight feeds and the look-ups of a retry never completed.

**Cause.** Each had a fixed timeout, after which it started again at another replica.

**Fix.** After three moves without a result, a submission gets a grace period that doubles. Growing from the first move was rejected, since each censor would then cost more than one timeout. A follower's timeout doubles only if bytes were arriving, so an outage does not lengthen it. A retry's look-ups have no short deadline of their own; the failover already leaves a replica without results. That alone failed on real processes, with 282 of 2,000 files confirmed: 48 look-ups shared the link, so none ended before the next move. Their window now starts at two, and grows only while answers are quick.

**Test.** `SlowTransferTest` and `SubmitFailoverTest.anUploadThatTakesManyTimeoutsCompletesAndLaterMovesAreQuickAgain` failed before the fix. With Netty's traffic shaper the follower's test passed without the fix, because that lets a burst through; the test now delays each read.

**Cost.** The fourth and each later censor in a row can cost up to twice as long as the one before.
