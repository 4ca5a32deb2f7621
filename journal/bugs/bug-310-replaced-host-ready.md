# Bug 310: a replaced host passes `/readyz` when it wakes

**How it ended.** Fixed. `/readyz` now has a fresh nonce committed before it answers, and a fenced process commits no further block. `MonitoringServerTest` asks just after the peers have stopped. The rest of this page is the earlier record.

**Found by** an independent model tester, once, on real processes. It has not been reproduced.

**How it showed.** A paused host's replica was replaced by a new disk. On waking, the host passed `/readyz` before it noticed its replacement.
A script then replaced two more of seven replicas, and the log halted.

**Cause.** Only read. `HealthChecks.checkService` accepts the replica's last status until its last current commit is 10 s old.
A process that was paused for less than that is ready until it meets its replacement's nonce.

**Fix.** None tried. **Test.** None.
