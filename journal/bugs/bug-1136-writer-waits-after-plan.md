# Bug 1136: an SDK writer waited for ever on a stream that a plan had shortened

**Fixed. Found by** an independent model tester, by reading. A plan dropped saved instructions. The client signed its next ones again, above the gap, and their futures never completed.

**Fix.** `StreamEnd` keeps the index below which the client has last seen each stream end. If a plan has kept less, pending submissions fail with `RevokedException` and are not signed again, and new ones throw with the dropped identifier.
That ends when the program repeats that identifier. For a stream that the client has only read at `connect`, the index is its floor, so it may refuse although the stream is whole.

**Rejected.** Asking the log where the stream ends fails while the log is below the client's floor. Filling the gap with empty instructions would take the identifiers of payments that the program is about to repeat.

**Test.** `RevokedBundleTest.aSubmissionNamesThePlanThatHasShortenedItsStreamUntilTheGapIsRepeated` timed out before the fix. **Cost.** Not measured.
