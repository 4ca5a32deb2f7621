# Bug 283: backups of 0.1.0 forked the log after the upgrade

**How it ended.** Fixed. A start refuses a directory whose log names no mark until `tierlog migrate` has run, and the checks of file times are deleted. The rest of this page is the earlier record.

**Found by** an independent model tester, in 2 of 2 runs. Three of four members lost their hosts and restored backups from before the upgrade. They were ready without a plan, and two payments settled at one index.

**Cause.** Release 0.1.0 kept no mark, so a directory that only it had written was trusted on any host without one.

**Fix.** Its file `synced` must also have been created before the time of its last block. A second tester forked the log with a backup that `cp -a` had refreshed in place (2 of 2 runs),
so the file's change time must also equal its modification time.

**Rejected.** Distrusting all such directories: a direct start on an original one would need a recovery plan.

**What remains.** These leave no such trace, and belong to bug 2: a volume snapshot, a host that was left under 0.1.0, a copy on a host whose clock is behind the block's time,
and a copy that keeps no times and was made over an earlier one or while the replica ran. Only the rejected fix covers them.

**Tests.** `MarkFileTest.givesNoCreationTimeForFilesWhoseTimesACopyHasSet`, and four cases of `ReleasedDataTest`, one an expected failure for the last of these copies. No program can set a creation time, so a hook dates the unpacked files back where a case needs originals.

**Cost.** Where no creation times are recorded, or the directory was moved or given another owner since the stop, the upgrade from 0.1.0 must pass through 0.2.0, as the changelog already says.
