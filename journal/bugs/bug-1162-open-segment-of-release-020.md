# Bug 1162: the segment that release 0.2.0 left open kept a known secret

Fixed. **Found by** a review of the documented limits.

**Cause.** Up to 0.2.0 all segments of a log had one secret, which a reader of the archive learns. Later releases went on appending clients' bytes under it, for up to 1 GiB.
After damage to a header, the search for the next record would have accepted a frame that a client had embedded there.

**Fix.** The first append seals an open segment, other than the first, whose secret is not recorded.

**Test.** `ArchiveOutageTest.appendsNothingUnderTheSecretOfSealedSegments` failed before the fix. It checks the sealing; no record was planted.

**Cost.** One short segment. Bytes that were stored before the upgrade cannot be protected.
