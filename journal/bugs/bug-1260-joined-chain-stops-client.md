# Bug 1260: a liar could stop a new client for good with boundaries of two logs

Fixed. **Found by** a review, while writing a test for [bug 1140](bug-1140-clients-mix-logs-without-terms.md). It needs a plan of release 0.2.0 that discarded a governance record, and a liar that has kept it.

**Cause.** The liar serves that record's boundary, and then the resumed log's. The client's last boundary is then a correct one, so it asks correct replicas only for later ones. The next record does not follow the discarded one,
and every download ended with an `IllegalArgumentException`.

**Fix.** That is now an invalid proof. In a cluster that was founded before version 3, a download whose next boundary does not fit verifies the replica's whole chain, once. That chain is longer, and replaces the joined one.

**Test.** `DiscardedBoundaryTest.aCorrectReplicaReplacesAChainThatALiarHasJoinedFromTwoLogs`. The exception ended it before the fix. It has not run on real processes.

**Cost.** In such a cluster a liar can make one download verify all boundaries, until the client has a boundary of version 5. The fix also caused [bug 1365](bug-1365-retired-keys-continue-chain.md). Not measured.
