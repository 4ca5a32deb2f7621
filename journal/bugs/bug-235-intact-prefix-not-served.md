# Bug 235: ignoring a damaged replica gave up its intact blocks too

**Found by** an independent model tester.

**How it showed.** Three of four members lost their disks, and the fourth had one damaged batch. The three stayed at height 0, so the only possible plan gave up the whole log.

**Cause.** A replica that restores the end of its log runs no engine, and dropped every request of a replay.

**Fix.** It serves its blocks and batches below the damage. It shows only certificates whose blocks it can supply, since a higher one would keep the others from drafting any plan.

**Test.** `DiskLossTest.aPlanThatIgnoresADamagedReplicaKeepsItsBlocksBelowTheDamage` failed before the fix.

**Cost.** Such a replica reads up to 32 block headers for each request, within the peer's read budget.

**Limit.** It offers nothing if its log has a gap or a lost block further down. The plan gives up the blocks above the damage, and any just below it that no intact header certifies.
