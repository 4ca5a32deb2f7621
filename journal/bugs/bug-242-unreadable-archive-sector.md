# Bug 242: an unreadable sector of the archive stopped the scrub unnoticed

**Found by** an independent model tester.

**How it showed.** Reads of one offset in an archived segment returned `EIO`. The replica could not serve that block, but `/readyz` passed and nothing was logged.
The scrub stayed there, and missed a changed byte in a later, local segment.

**Cause.** Only the check of each segment's ends decided whether the archive was readable, and the scrub retried a failed position for ever.

**Fix.** `TieredDisk` remembers one failed read for each segment. The check of the files repeats them every second, and reports the archive as unreadable until they succeed.
The scrub skips the rest of such a segment, and returns to it at the end of the pass. A pass that is stalled there for a day gives way to a new one.

**Rejected on paper.** Treating the error as damage: it may be transient, and a hole is permanent.

**Test.** `ArchiveTest.reportsAnUnreadableSectorUntilItIsReadAndScrubsBeyondIt`.

**Cost.** None while the archive works. After a restart, the replica is ready until a read or the scrub, which resumes at that segment, meets the sector again.
