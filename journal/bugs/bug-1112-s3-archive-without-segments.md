# Bug 1112: execution stopped if the S3 archive had events but no segment

**Found by** an independent model tester, on 0.4.0.

**Symptom.** After damage to `snapshot`, a replica with a healthy S3 archive executed nothing more, did not vote, and named no cause.

**Cause.** Execution restarted from the span's base, and created an event file with a number below archived ones. `TieredDisk` looked for that file in the archive first.
An S3 archive counted as present only if it held a segment, so "not found" counted as an outage, and execution retried for ever.

**Fix.** An S3 archive is present if it holds any object. A marker object, as a directory has, was rejected on paper: existing archives lack it.

**Not changed.** Creating such an event file still asks the archive, so during a real outage that replica's execution waits for the archive.

**Test.** `S3PresenceTest` failed before the fix. `s3_without_segments_stops_execution.py` holds unchanged.

**Cost.** If all segments are deleted from a bucket and other objects stay, the blocks now count as lost and are backfilled, as in a directory. Speed was not measured.
