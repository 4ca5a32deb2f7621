# Bug 132: a discarded log still spread once its member had confirmed

**Found by** an independent model tester, as a gap in the [fix of bug 102](bug-102-survivor-overrides-plan.md).

**How it showed.** A member took part in a plan with an empty directory, and later put its discarded one back. It kept running, and the three others exited.

**Cause.** A confirmation was kept for the member for ever, although it spoke only for one disk.

**First fix.** A replica ignores a peer again, and sends it the proof, when it sees a new recovery nonce of that peer. At its own start it does so for its committee and the next, which it is about to ask for certificates.
A replica that lacks the proof's block confirms if its log has committed since.

A peer outside those committees, whose start this replica had missed, was still heard.

**Fix.** [Terms](bug-136-new-disk-adopts-discarded-log.md) replaced the fence. They need no confirmations, and do not depend on the sender.

**Test.** `DiskLossTest.aDiscardedLogAlsoStopsAfterItsMemberHasConfirmedFromAnotherDisk`.

**Cost of the first fix.** In a cluster that had used a plan, messages of a start's first round trip had to be sent again.
Over 300 seeds of `simulate --disk-loss`, with other changes of that day, the time to resume rose from 487 to 744 ms at the median, and from 2.5 to 2.6 s at most.
