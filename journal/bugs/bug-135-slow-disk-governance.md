# Bug 135: a slow disk passed the readiness check of governance

**Found by** an independent model tester, who tried to break the fix of bug 117. A fifth member was added, after which the quorum needed a disk with syncs of 3 s.

**Cause.** Only `/readyz` and `status` looked at the speed of the disk.

**Fix.** A replica with a slow disk does not confirm a record.

**Test.** `HungDiskTest.aFifthMemberIsAddedOnlyIfTheNewQuorumNeedsNoSlowDisk` failed before the fix.

**Cost.** No record is accepted while its quorum needs a slow disk.
