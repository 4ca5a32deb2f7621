# Bug 342: two replicas with one member's keys displaced each other for good

**How it ended.** Fixed. [The later nonce fences the earlier process](../every-start-is-stale.md#which-process-is-later), which exits with code 2.

**Found by** an independent model tester, who tried to run a standby.

**Cause.** A process that learned of a later disk recovered again, and so superseded that one.

**Tests.** The `ofTwoProcesses` cases of `ReplacedProcessTest`.
