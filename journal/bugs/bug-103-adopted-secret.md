# Bug 103: one damaged header cost the rest of an adopted segment

**Found by** an independent model tester. One byte made a replica restore a whole GiB. With other damage on each adopter and a rebuild of the indexes, the log halted.

**Cause.** The search for the next record used the store's secret, but an adopted segment has that of the log that wrote it.

**Fix.** Each segment is searched with the secret of its own first frames, or else of the next segment's header.

**Test.** `ForeignSegmentTest.aDamagedHeaderInAnAdoptedSegmentCostsOnlyItsRecord` failed before the fix.

**Cost.** None.
