# Bug 1081: `governance propose` skipped its documented checks of a jar

Fixed. Independent model testers found both cases. A proposal that only changed members did not call the jar's `checkConfiguration`. One with `--retroactive` did not compare schemas, so a conflicting jar stopped execution on every replica.

**Cause.** The first check ran only if the proposal named an application. The second was skipped on purpose, because loading the jar that has stopped execution might hang.

**Fix.** `checkConfiguration` runs whenever what the jar sees of the configuration changes. A retroactive proposal is compared with the application at the certified executed height, which the command's proof of freshness already gives.
A quorum has run that application with those settings. Comparing with the current one would refuse the repair of a conflicting jar. Reading the certified schema table, as the tester proposed, needs a client key, which officers lack.

**Test.** `ApplicationLabTest.anUpgradeNeedsItsJarAndHistoryKeepsTheOldOne` has both cases, added with the fix. The testers' scripts show the failures before it.

**Cost.** Under a jar, a proposal that changes members or their client keys needs that jar beside the proposer's genesis file. A retroactive one needs the jar of the certified state.
