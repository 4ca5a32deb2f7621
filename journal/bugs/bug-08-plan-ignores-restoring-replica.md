# Bug 8: a recovery plan was "certain", and dropped saved instructions

**Found by** an independent model tester, on `fff5327`.

**How it showed.** Of four replicas one lagged, two lost their disks, and one had a damaged byte. The plan resumed from block 45 and called that certain,
although block 147 had committed and was on the fourth disk.

**Cause.** While a replica restores the end of its log, its engine is that of the genesis. It reported that engine's certificate together with a trusted disk.

**Fix.** It reports its stored lock, as a block that it does not hold, so `propose` refuses unless another replica holds that block or a higher one. If the damage hides the lock's
epoch, it reports an untrusted disk. `--ignore-member` still allows a plan, which then does not count that disk as intact.

The same mistake was in two more places. `checkReports` let a report of another epoch confirm an intact disk; it now needs a valid certificate of the plan's epoch.
A disk [in doubt](bug-02-superseded-disks.md) reports itself intact only once a quorum has answered.

**Rejected.** Refusing the call would count the member as absent, and draft a lossy plan although the loss is known.

**Tests.** `DiskLossTest.noPlanIsDraftedBelowTheLockOfAReplicaThatRestoresItsTip` and `RecoveryPlanTest.aReportWithoutACertificateOfTheEpochConfirmsNoIntactDisk`.

**Cost.** None in speed or format. In this case the members must name the replica whose data they give up.
