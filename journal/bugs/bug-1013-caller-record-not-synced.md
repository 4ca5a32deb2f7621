# Bug 1013: a power cut lost the record of who paid

Fixed. **Found by** an independent model tester, on real processes. The gateway confirmed a payment before anything had synced the line that names its caller.

**Cause.** The only copy went to standard error. Syncing that was rejected, because a pipe or journald cannot be synced.

**Fix.** The line also goes to a daily file in `--data`, which is synced before the payment is submitted. One sync covers all requests that arrived during the previous one.

**Cost.** That sync is in each request's latency; it was not measured. The files grow until the operator archives them.

**Test.** `AccessTest.submitsNoPaymentUntilItsCallerIsInTheDataDirectory`. It shows the order of the write and the submission, but not the sync itself.
