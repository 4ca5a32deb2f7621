# Bug 1373: the clock reference is lost with a disk that also holds the mark

**Open.** **Found by** a review of the fix of [bug 1371](bug-1371-new-disk-confirms-clock-step.md).

**Symptom.** If the parents of the key directory and of the data directory are both read-only or on other file systems, as in a container with two mounts, the mark and the reference are in the data directory.
Replacing that disk during a wrong step of the clocks then counts as a reboot, and more than `f` of those make the step the log's time. The same holds for any layout in which the mark is on the lost volume.
A restored copy of the reference reports a confirmed step again, as in [bug 1372](bug-1372-backup-restores-clock-reference.md), until more than `f` operators state the time.

**Cause.** The replica has no other writable directory that is known to outlive its process. The layout of `deploy/tierlog.service` with a separate data volume is not affected.

**Not tried.** `/run` or `/dev/shm` would last exactly one boot, but containers discard them at a restart, which would bring back bug 1144 for every restart.
A replica with an untrusted disk could leave clock queries unanswered. That would end the case of one reboot and one new disk, but not that of a recovery plan.

**Test.** `ClockReferenceTest.aReferenceIsOutsideTheDataDirectoryIfBothDirectoriesAreMounts` is an expected failure. It checks only the file's location.
On real processes, once, one reboot and one such emptied disk put the log 13 days ahead; a restart in that layout did not.
