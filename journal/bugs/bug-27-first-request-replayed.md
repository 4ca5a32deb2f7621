# Bug 27: a first request was called a replay

**Found by** an independent model tester, who killed the writer while a standby forwarded payments. Keys that were sent once got 200.

**Cause.** The standby repeated the call on the successor, which found the first attempt's payment.

**Fix.** After an attempt without a result, `replayed` is given only if the payment's index is below the size that the log had when the
request began. Otherwise the log cannot show which request saved it, so the answer is 503, and the caller's retry is a true replay.

**Rejected:** a request nonce in the record, which would allow a 201. Released gateways and `verify` could not parse the new envelope,
and a released gateway would pay its keys again.

**Tests.** `WriterRouterTest.reportsNoReplayOfAPaymentThatItsOwnAttemptMayHaveSaved`; `FinalAnswersTest`.

**Cost.** Requests that are in flight when a writer fails may need one retry, and their keys never get a 201.
