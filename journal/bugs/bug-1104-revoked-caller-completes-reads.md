# Bug 1104: a revoked caller completed the reads that it had opened

Fixed. **Found by** an independent model tester, on real processes. A caller sent a request's headers before its revocation and the body long afterwards, and got current data.

**Cause.** Only submissions and streams checked the role again. **Fix.** Every unary gRPC call, and the one HTTP read with a body, checks it once the request is complete. It has no cost.

**Test.** `AccessTest.refusesAReadWhoseBodyFollowsTheCallersRevocation`.
