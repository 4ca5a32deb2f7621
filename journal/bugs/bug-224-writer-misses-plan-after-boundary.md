# Bug 224: a writer missed a plan that discarded an epoch boundary

**Found by** an independent model tester, who tried to break the fix of bug 175. The writer confirmed a dropped payment, and paid another twice.

**Cause.** It took the log's term from its epoch chain, which kept the discarded boundary (bug 221).

**Fix.** It takes the highest term of any verified certificate.

**Test.** `DiscardedCertificateTest.aClientWithADiscardedBoundaryRefusesThatLogOnceItHasSeenTheLaterTerm` failed with the chain's term.

**Cost.** None.
