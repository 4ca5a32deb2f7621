# Bug 1100: a typo in the roles file left a revoked caller able to pay

Fixed. **Found by** an independent model tester, who read the documented limit.

**Cause.** An invalid `--roles` or `--tls-client-ca` kept its previous content in effect for ever, although the edit may have been a revocation.

**Fix.** Once two reloads in a row have failed, the gateway is not ready, and answers 503 to everything above the role `monitor`. A single failure is ignored, since it may have met a
half-written file. Failing readiness alone was rejected, because a caller that connects directly would still pay.

**Cost.** A typo now stops that gateway's payments and reads until it is corrected.

**Test.** `AccessTest.grantsAndPaysNothingWhileAnAccessFileIsInvalid`. It replaces `keepsTheRolesWhileTheirFileIsInvalid`, which pinned the removed rule, and keeps its file and its check that the invalid file grants nothing.
