# Bug 223: a snapshot of a formatted data volume forked the log

**Found by** an independent model tester, who tried to break the fix of bug 215. Two members restored such snapshots on new hosts, and were trusted. It was never released.

**Cause.** That fix had moved the first mark into the data directory. A snapshot keeps its inode and creation time, so it vouched for itself on any host.

**Fix.** `format` also records the identity of the key directory, and the mark is valid only beside that one. The first start deletes the record.

**Test.** `FoundingCommandsTest.aSnapshotOfAFormattedVolumeIsUntrustedOnAnotherHost` failed before the fix.

**Cost.** A directory is also untrusted if its keys are copied between `format` and the first start.
