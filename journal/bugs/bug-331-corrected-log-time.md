# Bug 331: correcting slow replica clocks made a gateway pay a retry twice

**How it ended.** Fixed: no clock decides any more whether a key is new. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester. The replicas ran 40 h behind, and were restarted with correct clocks. 14 s after a payment,
its key got 404 and its retry 201.

**Cause.** The fix of bug 16 dated each key by its block. The gateway's correct clock then confirmed the jump, which so counted as an outage.

**Rejected fix.** Dating a key by the later of its block and its record closes this case, but not bug 334, in which every clock is right.

**Test.** `KeyCutoffTest.paysNoRetryTwice`.
