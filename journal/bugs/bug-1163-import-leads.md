# Bug 1163: an import archived to its own source through a link, or imported nothing

Fixed. **Found by** independent model testers, by reading. The first two rows were then reproduced by tests that failed before the fix.

| Symptom | Cause | Fix | Test in `ArchiveCommandTest` |
|---|---|---|---|
| With the log's archive directory a symbolic link, the import archived to its own source, as in bug 1009, and failed | The check compared the id with the name of the link's target | It also compares the directories themselves | `anImportChangesNothingInItsOwnArchive` |
| A directory formatted with `--allow-absent-founders` imported nothing, and succeeded | Only an untrusted log grows, and that directory is trusted | An import distrusts every directory without a block | `anImportFillsADirectoryThatWasFormattedByMistake` |
| `--end-height` below the archive's horizon was ignored | Only blocks were limited | The command refuses it | None |
| A horizon that the store refused counted as installed | The result was ignored | The import fails | None |

**Cost.** None.
