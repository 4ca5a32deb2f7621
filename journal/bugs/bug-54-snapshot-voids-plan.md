# Bug 54: installing a snapshot voided a signed recovery plan

**Found by** an independent model tester, on `fff5327`.

**How it showed.** A plan was drafted before two empty replicas had their snapshots. `show` accepted it, `submit` timed out, and the log stayed stopped.

**Cause.** The installation created a new engine with a new nonce, which the plan did not name. No command compared the nonces.

**Fix.** Tier 2's nonce stays the same within an epoch until it commits, and the replica applies its last plan again after a snapshot or a restored tip.
`show` and `submit` refuse a plan once changed nonces leave it without a quorum. No attempt failed.

**Tests.** `DiskLossTest.aPlanOutlastsTheInstallationOfASnapshot` and `RecoveryPlanTest.aPlanIsRefusedOnceRestartsLeaveItWithoutAQuorum`.

**Cost.** None.
