# Bug 1374: the clock reference was overwritten in place

Fixed. **Found by** an independent model tester, by reading; it was not reproduced on real processes.

**Cause.** Each save truncated the file and wrote it again. A kill in between, or a full disk, would leave it empty, and the next start would trust a stepped clock.

**Fix.** The replica writes a draft and renames it. Neither is synced, since a reboot voids the reference.

**Test.** `ClockReferenceTest.aReferenceIsNeverOverwrittenInPlace` fails without the rename.
