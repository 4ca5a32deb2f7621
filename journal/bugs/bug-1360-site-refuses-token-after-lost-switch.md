# Bug 1360: `propose` said that a running member did not answer

**Fixed.** **Found by** an independent model tester, once. It repeated in two runs of two on real processes, with emptied disks and with backups.

**Symptom.** A member switches to its secondary site, and all disks but an observer's are lost. `recovery propose` refuses, and offers `--ignore-member` for that member.

**Cause.** That of [bug 1332](bug-1332-site-registered-after-backups.md), for the plan's own epoch. A switch exchanges the ids of the two sites. The commands had the switch from the observer, and the sites had forgotten it, so both refused their tokens.

**Fix.** For `Recover` alone, a site also accepts a token for the other site of its member. The pinned TLS certificate still tells the commands which site answers.
The plan then stalled on [bug 1364](bug-1364-voter-has-no-connection-for-pulls.md).

**Tests.** `SwitchedSitePlanTest.aPlanResumesFromAnObserversLogWithTheSecondarySiteAsAVoter`, and `ApiAccessTest.onlyRecoverAcceptsATokenForTheOtherSiteOfTheSameMember`.

**Cost.** A site can repeat a token at its member's other site, to read its report or to pass it a plan that a quorum has signed.
