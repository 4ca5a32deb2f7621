# Bug 1171: a frozen process wrote past the mark that another had taken over

Fixed. **Found by** a review of [bug 233](bug-233-two-processes-share-mark.md).

**Symptom.** A process was frozen, and another ran on a copy of its directory. The first woke, appended records, and exited when its sync met the other's mark. Its directory was trusted at the next start, although it lacked the other's votes.

**Cause.** Both directories have the mark's id, and counted their safety versions from the same number. The log is synced before the mark, so the longer of the two histories passed for the later one.

**Fix.** A start raises the safety version to 2^32 above the mark's. A woken process cannot append that many records before its next sync.
Checking the mark before each append was rejected on paper: it puts a file read on the protocol thread, and the process can freeze right after the check.

**Test.** `MarkFileTest.distrustsADirectoryWhoseFrozenProcessHasAppendedAfterATakeover`, on real files, failed before the fix.
`SafetyFilesTest.aVoteAndItsBlockSurviveAPowerCutWithoutAWriteOfTheLog` now compares the version before the mark is attached.

**Cost.** A copy of a stopped replica's directory is old as soon as either has started, even without a vote. Two processes whose marks are in different directories still miss each other, and rely on their nonces.
