# Bug 1110: no plan resumes from a backup once over a third of the members have rotated their keys

Open. **Found by** an independent model tester.

Those replicas do not start in the backup's epoch, and a quorum of that epoch cannot sign.

**Cause.** A plan needs the reports and the vote keys of its block's epoch. The fix lets a plan carry later records, as for bug 1048, which changes signed bytes. It was not attempted.

**Test.** `GovernanceCommandsTest.aPlanResumesFromABackupThatPrecedesTwoRotations`, which is expected to fail.
