# Bug 481: a repeated import left out the certified block

Fixed before any release had it.

**Found by** an independent model tester, by reading.

**Cause.** A recovery plan needs the uncommitted block that the last certificate certifies. An import copied it only if the same run had extended the log. After an interruption between the two steps, the next run reported success without that block, and `recovery propose` found no holder.

**Fix.** Every import into an untrusted disk ends by copying whichever of those proposals the store lacks.

**Test.** The repeated case of `ArchiveImportTest.aClusterThatHasLostEveryDiskResumesFromOneArchiveByAPlan` failed without the fix.

**Cost.** The archive is read again from the start of the segment that holds the last 32 blocks.
