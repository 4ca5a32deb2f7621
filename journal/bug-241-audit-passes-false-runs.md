# Bug 241: `audit` passed commit records with false runs

**Found by** a model developer, from a limit in the documentation of adopted archives.

**How it showed.** A real replica's commit record was given another run offset and valid checksums. `audit --data` passed. A replica that adopts such a log
executes and serves bundles from those offsets.

**Cause.** The audit sequenced the batches again, and never compared the result with the record. It also read batches without their checksums.

**Fix.** It compares the record's batch names and runs with its own, and reports a position that is not that of an intact batch record as damage.

**Test.** `AuditTest.rejectsACommitRecordWithFalseRunsOrBatchNames`.

**Cost.** One more checksum and copy of each batch. Not measured.

**Limit.** The audit reads one commit record for each height. A later record of that height, and snapshot, span and leaf records, are still trusted by an adopter.
Checking them needs the accumulators and the state of any earlier height, which the audit does not keep.
