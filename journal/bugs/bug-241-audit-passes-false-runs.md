# Bug 241: `audit` passed false records that an adopter uses

**How it ended.** Adoption is deleted. [The import](../archive-import.md) uses no snapshot or run of an archive, and `audit` counts the records that it does not verify. `ArchiveImportTest` has the forgeries.

**Found by** a model developer, from a documented limit of adopted archives, and for repeated records by an independent model tester.

**How it showed.** A real replica's commit record was given another run offset and valid checksums, and `audit` passed. A liar appended an altered copy of a batch and
a second commit record to its archive. `audit` passed, and the adopter was ready but served the altered bytes, which clients refused.

**Cause.** The audit never compared its own sequencing with the record's. It read the first complete record of each height, whereas a store uses the last, and it ignored snapshot records.

**Fix.**

- A record's batch names and runs must be the computed ones, and each position that of an intact batch record.
- All commit, snapshot and span records of a height must agree in what they have: the proposal, the runs and the batches' bytes. Their certificates and boundaries are verified.
- A snapshot or span record above the last commit record counts as a missing block.

**Tests.** `AuditTest.rejectsACommitRecordWithFalseRunsOrBatchNames`, `rejectsALaterCommitRecordUnlessItIsAnEqualCopy` and `rejectsASnapshotRecordWithAFalseBoundary`.

**Cost.** One more checksum and copy of each batch. A log with a snapshot or a repair is read once more, with some heap for each repeated block. Not measured.

**Limits.** A snapshot's ledger and counters, a span's peaks and the records of missing blocks' roots are still unchecked: that needs the state of any earlier height, which the audit does not keep.
`rejectsASnapshotRecordWithAFalseCounter` is expected to fail. A resumed audit compares only the records of the blocks that it reads.
