# Bug 1332: a plan did not name a secondary site that was registered after the backups

**Fixed;** no release has it. **Found by** an independent model tester of the fix of [bug 1202](bug-1202-plan-carries-promotions.md), on real processes.

**Symptom.** Two members registered secondary sites after the backups, and switched to them. Both sites ran, but `propose` reported that they did not answer, and the plan left no quorum.

**Cause.** A client token names the replica's node id. `propose` took it from the last discarded epoch, where the site votes. The emptied site follows only to the first epoch that lists its keys, where it is a standby.

**Fix.** `propose` tries each distinct node id, address and certificate that the discarded epochs list for the site, the latest first.

**Test.** `SwitchedSitePlanTest.aPlanThatCarriesTheSwitchNamesTheSecondarySite` fails without this fix and that of [bug 1360](bug-1360-site-refuses-token-after-lost-switch.md), which covers the node id too. The tester's script failed in two of two runs before the fix, and held in one run with it.

**Cost.** A site that hangs costs `propose` one timeout for each entry.
