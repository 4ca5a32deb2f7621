# Bug 226: an adopted segment with damage at both ends was lost whole

**Found by** an independent model tester. The replica counted over 200 intact blocks as lost, and took them from its peers.

**Cause.** The search for intact records needs the segment's secret, and the file of secrets has none for an adopted segment.

**Fix.** The search also takes it from the segment's recorded identity. A segment that was damaged at both ends before the replica first saw it has none.

**Test.** `ArchiveTest.findsTheRecordsOfASegmentWithDamageAtBothEndsByItsRecordedIdentity` failed before the fix.

**Cost.** None.
