# Bug 1151: after a plan, a running gateway stalled until it was restarted

Fixed. **Found by** a review of the documented limits. After a plan that gave up blocks, a gateway was not ready until the log had its earlier size again, which an idle log never has.

**Cause.** A client's floor never falls, and the gateway had one client for its whole life.

**Fix.** The client, the election and the index of the key table form a `LogSession`, which the gateway replaces once it has verified a later term. The listeners and the table stay open.
Lowering the client's floor was rejected: programs rely on it, and its streams and followers have state of the discarded log too.

**A mistake.** At first, a request that was waiting for the old session's writer waited for its whole timeout. Closing an election now fails it.

**Cost.** After any plan, a gateway answers 503 until it has a writer again.

**Test.** `RunningAcrossPlanTest`.

**Checked afterwards.** If a session never ends, it times out.
