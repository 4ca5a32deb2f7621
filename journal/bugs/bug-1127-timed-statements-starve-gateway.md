# Bug 1127: statements with a time bound made a gateway unready

Fixed. **Found by** an independent model tester, on real processes. With 5,000 such requests at once, `/v1/status` failed on a healthy log, and payments waited.

**Cause.** Each time took a commit and a read to resolve, before the request was counted among the four statements in progress. The gateway's probe and writer waited behind those calls.

**Fix.** A statement is counted first. The other reads already pass `ReadLimiter` or the limit of feeds.

**Cost.** A statement is counted for a little longer.

**Test.** `ReadQuotaTest.countsAStatementWhileItsTimeIsResolved`.
