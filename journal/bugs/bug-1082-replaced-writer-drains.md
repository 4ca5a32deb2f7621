# Bug 1082: a replaced writer reported ready for 10 s

Fixed. **Found by** an independent model tester, on real processes. A writer that had seen its successor's generation still waited 10 s for payments that no replica would order, and answered 200 on `/v1/status` meanwhile.

**Cause.** Every end of a generation drained the pending payments. **Fix.** A replaced writer fails them at once, and their requests go to the successor. It has no cost.

**Test.** `WriterElectionTest.aReplacedWriterDoesNotWaitForItsRevokedPayments`.
