# Bug 1125: `/readyz` was closed without an answer after 10 s

Fixed. **Found by** an independent model tester of the fix of bug 1085. With `block_interval_ms=6000`, 16 and 14 of 50 requests to healthy replicas failed.

**Cause.** That fix let the handler wait for four block intervals, but the HTTP server's limit of 10 s for a response includes the handler's time. Its test had called the handler directly.

**Fix.** The limit is 75 s, above the longest wait that the parameters allow.

**Test.** `MonitoringServerTest`, over HTTP, with a commit that takes 12 s. It failed before the fix.

**Cost.** A caller that does not read its answer holds one of the 64 connections for longer.
