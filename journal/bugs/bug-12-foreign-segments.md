# Bug 12: any log's segment passed the checks

**How it ended.** Fixed as below for a replica's own archive. Adoption is deleted: [the import](../archive-import.md) stops at a gap or a foreign segment, and the peers supply the rest.

**Found by** independent model testers. After a restore, an archive held segments of two branches of one log. A replica that returned to its newer directory, or adopted that archive, was ready with unreadable history, and then repaired itself without end. A peer's segment in place of an own one went unnoticed.

**Cause.** Checksums cover a record's position, but not its log. Two branches even share the secret. The archiver set aside only the segment that it had reached.

**Fix.** `OwnSegments` records the position and stamp of each segment's end record when it is sealed. `TieredDisk` shows a file with another identity as empty, so the existing repair of a missing segment applies. The first check after a start covers the newest archived segments, which are those that another branch replaces. Before its first upload, the archiver sets aside every foreign segment, newest first.

Segments of the earlier releases have no recorded identity. An end record and the next header are written together, with one stamp, so a segment whose successor contradicts it is foreign. That also covers an adopted archive that is already mixed. Comparing only the secret was rejected, as it cannot tell branches apart. The first version trusted an unrecorded segment whose successor had been set aside; the test's third case showed that.

**Test.** `ForeignSegmentTest`; all five cases failed before the fix. The tester's adoption script loses the disk during a backfill, so its archive now holds one log with a gap. `audit --archive` names that gap, and the adopter fills it without a repair.

**Cost.** A new file, `segment-ends`, with one sync for each GiB. A segment that another branch has set aside is fetched from peers again, although its `.replaced-N` file remains.
