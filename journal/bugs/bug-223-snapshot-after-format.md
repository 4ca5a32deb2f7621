# Bug 223: a snapshot of a formatted data volume forked the log

**Found by** an independent model tester, who tried to break the fix of bug 215. Two members restored such snapshots on new hosts, and were trusted. It was never released.

**Cause.** That fix had moved the first mark into the data directory. A snapshot keeps its inode and creation time, so it vouched for itself on any host.

**Fix.** `format` also records the identity of `vote.key`, and the mark is valid only with that file. The first start deletes the record.

**Regression.** The first version recorded the key directory. Where no creation times exist, a tester's founders became untrusted by moving `client.key` away.

**Test.** `FoundingCommandsTest.aSnapshotOfAFormattedVolumeIsUntrustedOnAnotherHost` failed before the fix, and `aFormattedDirectoryStaysTrustedIfOnlyTheKeyDirectoryChanges` with its first version.

**Cost.** A directory is also untrusted if its keys are copied between `format` and the first start.
