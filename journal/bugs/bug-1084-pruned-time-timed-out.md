# Bug 1084: a pruned time got 503 after the whole timeout, instead of 410

**Found by** an independent model tester, on 0.4.0, in a young cluster with a short retention period.

**Cause.** `ProofBuilder.proveBlockAfter` treats every pruned block as the horizon's, so its search for an earlier time ends at block 1. It
relied on that block being unreadable. While `BlockCache` still had it, the replica reported missing history instead of pruned history.

**Fix.** It compares the time with the horizon's block first, which is also what the client checks in the claim.

**Not changed.** The tester also suggested that a gateway's writer should serve for a minimum time before it renews its generation.

**Test.** `MemberFeedTest.theCursorOfAPrunedFeedSelectsEveryRetainedPayment` failed at that read before the fix.
`gateway_pruned_time_times_out.py` holds unchanged.

**Cost.** None expected; not measured.
