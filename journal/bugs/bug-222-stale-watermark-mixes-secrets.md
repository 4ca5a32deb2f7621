# Bug 222: a stale watermark gave a segment two secrets

**Found by** an independent model tester, who tried to break the fix of bug 62. One damaged header then hid the rest of the segment, and on all replicas that halted the log. It was never released.

**Cause.** The writer continued with the watermark's secret unless it had replayed a record. That file is not synced, and may be of an earlier segment.

**Fix.** The writer continues with the secret with which the open segment was begun.

**Test.** `ArchiveTest.continuesASegmentWithItsOwnSecretAfterAStaleWatermark` failed before the fix.

**Cost.** One more read at a start.
