# Bug 644: replayed bundles kept a stream out of a leader's queue

**Found by** an independent model tester. **Fixed.**

A member's full queue refused each new bundle, unless a whole stream was blocked by a gap. Any replica that had seen the member's bundles could keep it full: with one
stream's backlog, or with bundles after a gap behind one that was ready. The rewrite for credits had dropped the test of the first case.

The queue now takes the bundle, and then shortens streams from their ends: first those with a gap, then the costliest. What stays no longer depends on the order of arrival.
A quota for each sender was rejected on paper, since it multiplies the leader's memory by the number of liars.

**Tests.** `BundleQueueTest.aStreamsBacklogDoesNotKeepOutItsMembersOtherStreams`, restored unchanged, and `.replayedBundlesAfterAGapDoNotDisplaceAStream`.
