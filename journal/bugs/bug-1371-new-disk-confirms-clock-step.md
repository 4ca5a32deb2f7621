# Bug 1371: a replaced disk confirmed a wrong step of the clocks

Fixed, except where [the mark is on that disk](bug-1373-clock-reference-on-data-volume.md). **Found by** an independent model tester, after the fix of [bug 1144](bug-1144-wrong-time-stays.md#restarts-without-a-reboot).

**Symptom.** All clocks stepped by 13 days. One member of four rebooted, another replaced its disk, and the log was 13 days ahead for good. Two replaced disks and a recovery plan did the same without a reboot.

**Cause.** The clock reference describes the host, but was stored in the data directory. A replica without one trusts its clock, and confirms it to its peers.

**Fix.** The file is beside the high-water mark, and is named like it after the site and the cluster, since replicas may share that directory. The old file is read while this boot has no new one, or an upgrade after a crash would confirm a step. `lab up` deletes both.

| Rejected on paper | Why |
|---|---|
| An untrusted disk answers no clock query | It still trusts its own clock after a plan, and [bug 1372](bug-1372-backup-restores-clock-reference.md) would remain |
| One file for each host | A step that a test cluster has confirmed would count in production |

**Tests.** `ClockReferenceTest.oneRebootAndOneReplacedDiskDoNotConfirmAStep` fails with the file in the data directory, and `aReferenceOfRelease040IsReadUntilThereIsANewOne` fails if the old one is not read.
Both of the tester's cases were run again once, on real processes under libfaketime: the log waited, and committed at the true time after the correction.

**Changed tests.** `ClockReferenceTest`, `GovernanceCommandsTest` and `LabUpgradeTest` use the new path in their set-up. Their assertions are the same.

**Cost.** Restoring backups no longer forgets a wrong time that the log had accepted. Correcting the clocks is then a step, which more than `f` operators must confirm before a plan can resume the log. On real processes, two files and a plan resumed it at the true time.
