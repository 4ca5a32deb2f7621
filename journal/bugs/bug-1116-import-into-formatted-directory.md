# Bug 1116: an import into a formatted directory copied nothing

**Found by** an independent model tester, against the first fix of [bug 1026](bug-1026-formatted-hosts-fork.md). The command succeeded, and a second log then started.

**Cause.** The import took an unconfirmed disk for a voter's, whose log must not grow.

**Fix.** It first marks such a directory as lost. The tester's script held.

**Test.** `ArchiveCommandTest.anImportFillsADirectoryThatWasFormattedByMistake`.
