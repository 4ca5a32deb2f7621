# Bug 1122: a plan called itself certain across a change of voters

**Fixed. Found by** an independent model tester, on real processes. A primary site crashed and its standby was promoted. One more member crashed just after its vote for that boundary.
The other three voters saved payments and lost their disks. A plan without any consent option then relied on the two crashed replicas, and dropped those payments.

**Cause.** The commands counted intact replicas against the quorum of the plan's epoch alone. The plan resumed from that epoch's uncommitted boundary, which had in fact committed. The next epoch had a quorum without either replica.

**Fix.** Reports and the plan file now have the plan's block, which its certificate authenticates. If that block ends the epoch, the count is the lower of the two epochs', and a replica that the boundary removes, replaces or gives other keys does not count in the second.
Without the block, a plan counts as uncertain. No further epoch matters, since it would need a commit in the second.

**Test.** `RecoveryPlanTest.anIntactReplicaThatThePlansBoundaryReplacesRulesOutNoLaterBlock`, which fails if the count ignores the next epoch.

**Cost.** Such a plan needs `--give-up-from-index`, even if the promoted replica is intact and could vouch for the next epoch.
