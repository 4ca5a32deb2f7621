# Bug 59: SDK calls hung or failed

**Found by** independent model testers. With 64 idle clients on four replicas, the next got no receipt. `connect` during `close` never completed. Most of 50,000 concurrent reads timed out, and so did the cut-off recipe's wait.

**Cause.** An idle client kept its Submit call. The context had no closed state. The client sent more reads than a replica admits, and repeated each refusal at once. The read timeout ran before the time that it waited for.

**Fix.** A call ends after 5 to 10 s without a bundle. A closing context fails new clients. Reads above 200 wait in a queue, and time out there only if no read is answered. `findBlockAfter` starts at its time.

**Test.** `CallCompletionTest`; all four cases failed before the fix.

**Cost.** The first submission after a pause opens a call.
