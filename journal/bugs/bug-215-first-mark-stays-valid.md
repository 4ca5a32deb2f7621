# Bug 215: with read-only keys, the first mark stayed valid

**Found by** an independent model tester, who tried to break the fix of bug 180. It was never released.

**How it showed.** `format` ran in a shell, and the replicas with read-only keys. Two of them lost their data volumes, restored backups from before the first start, were trusted, and forked the log.

**Cause.** `format` wrote the mark beside the keys, where the replica could neither advance nor remove it. Only a mark on the lost volume outranked it.

**Fix.** `format` writes it inside the data directory, where it is lost with the data, and is invalid in any copy. The first start writes the mark in its usual directory, and deletes this one.

**Test.** `FoundingCommandsTest.formatLeavesNoMarkThatVouchesForARestoredBackup` failed before the fix.

**Cost.** A formatted directory that is copied before its first start is untrusted on the same host too.
