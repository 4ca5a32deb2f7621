# Bug 1009: `archive import` renamed its source's segments, and made a short backup trusted

**Found by** two independent model testers.

**Causes.** A restored directory is linked to its old archive. The import archived its first new segment there, which set all later ones aside, and the cursor took the missing files for the end of the log. Separately, opening a store appends the safety files' records to the log. The import compared no mark, so the next start found the log long enough.

**Fix.** An import archives nothing if its source is the directory's own log, and fails if its source ends in unreadable bytes. `archive import` and `migrate` compare the mark after opening, and store the distrust.

**Not fixed.** A replica that is killed between opening its store and attaching the mark has the same effect as the import had.

**Tests.** `ArchiveCommandTest.anImportChangesNothingInItsOwnArchive` and `.anImportFailsIfTheEndOfItsSourceIsMissing`, and `SafetyFilesTest.distrustsABackupWhoseCopiedBlocksAreLongerThanItsMissingBatch`.

**Cost.** An import from the own log needs room for all of it in the data directory.
