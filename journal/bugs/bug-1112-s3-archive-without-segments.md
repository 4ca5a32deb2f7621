# Bug 1112: execution stopped if the S3 archive had events but no segment

Open. **Found by** an independent model tester, on 0.4.0.

**Symptom.** After damage to `snapshot`, a replica with a healthy S3 archive executed nothing more, did not vote, and named no cause.

**Cause.** Execution restarted from the span's base, and created an event file with a number below archived ones. `TieredDisk` looked for that file in the archive first.
An S3 archive counted as present only if it held a segment, so "not found" counted as an outage, and execution retried for ever.

**Test.** `S3PresenceTest`.
