# Bug 1153: one transaction kept a whole pacs.008 from its statuses

Fixed. **Found by** a review of the documented limits. A file got 410 if one transaction was pruned or its key lost, and 503 if one retry could not be decrypted, although its other transactions had settled.
An invalid file that 0.2.0 had settled got 400.

**Cause.** A report had only `ACSC` and `RJCT`, and neither was known. The fix of [bug 324](bug-324-invalid-header-rejects-finally.md) removed the look-up for invalid files together with the write that had caused that bug.

**Fix.** A transaction whose status is unknown gets `PDNG`. An invalid file is read to its end and looked up, on a path that writes nothing. It gets 400 only if the log has none of its transactions.

**Cost.** A program must not take every status but `ACSC` for a rejection. The 400 of an invalid file needs the member's writer. A file that cannot be read to its end, or has a wrong `NbOfTxs`, still gets 400 without a look-up.

**Tests.** `IsoRetryTest.repeatsTheStatusesOfInvalidFilesThatWereSettledAndWritesNothing` required 400, and now the statuses. `.writesNothingForAnInvalidFileThatRepeatsASettledTransaction`, `.neverTakesAnotherMessageForARetryAfterAKeyRotation`,
`DatedKeysApiTest` and `RetentionCommandsTest` required 400, 503 or 410 for the file. They now require `PDNG` for the transaction, and still that nothing is written or paid.

**Checked afterwards.** If every invalid file is refused, the two tests of invalid files fail. The cases of `PDNG` were not run without their fix.
