# Bug 221: a command keeps a discarded log's configuration (open)

**Found by** an independent model tester. While a replica ran on a discarded log with a key rotation, 1 of 10 `status` commands printed `NO QUORUM`, though the log committed.

**Cause.** By reading: `EpochChain` only grows, so it keeps the boundaries of the first member that `BoundaryFetcher` asks, also if the next has a later term.

**Fix.** None attempted. Since bug 212 such a replica exits once it reaches its peers, which shortens the time at risk.

**Test.** `DiscardedCertificateTest.aPlansBoundaryReplacesADiscardedOne` is an expected failure.

**Cost.** None.
