# Bug 1111: a restart replaced an intact archived segment with its damaged local copy

**Found by** an independent model tester, on 0.4.0.

**Symptom.** After one damaged byte in a sealed local segment and a restart, the verified copy was renamed to `NAME.replaced-1`, and the damaged file was archived.
`audit --archive` and `archive import` then failed there.

**Cause.** A restart compares each local segment with its copy again, and `Archiver` took any difference for another version of the segment. Base snapshots took the same path.

**Fix.** On a difference the archiver checks both files. It keeps the copy if that is intact, the local file is not, and, for a segment, the copy has the identity with which this log sealed it.
The damaged segment is later deleted like any other. Rewriting it from the copy was not tried, since that would race with pruning.

**Not changed.** If both files are damaged, the copy is renamed as before, so the bytes of both stay. A segment that is damaged before its first upload is archived as it is, since no better copy exists.

**Test.** `DamagedLocalCopyTest`. Its four cases for segments failed before the fix; the one for a base snapshot was added with it. `restart_replaces_intact_archived_segment.py` holds unchanged.

**Cost.** After a difference, one step of the archive thread reads up to both files whole, without its rate limit; not measured.
