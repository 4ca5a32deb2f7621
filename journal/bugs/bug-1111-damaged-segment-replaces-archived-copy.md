# Bug 1111: a restart replaced an intact archived segment with its damaged local copy

Open. **Found by** an independent model tester, on 0.4.0.

**Symptom.** After one damaged byte in a sealed local segment and a restart, the verified copy was renamed to `NAME.replaced-1`, and the damaged file was archived.
`audit --archive` and `archive import` then failed there.

**Cause.** A restart compares each local segment with its copy again, and `Archiver` took any difference for another version of the segment. Base snapshots took the same path.

**Test.** `DamagedLocalCopyTest`.
