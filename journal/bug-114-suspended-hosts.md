# Bug 114: the log waited five minutes after its hosts were suspended

**Found by** an independent model tester. Three of four hosts were suspended for 130 s. The log resumed after 300 s, against 1 s before the fix of bug 6.

**Cause.** `CLOCK_MONOTONIC` stops during a suspend, so the correct wall clock seemed to have stepped.

**Fix.** Steps are measured against `CLOCK_BOOTTIME`. A hypervisor's pause that the guest kernel does not count looks exactly like a step. If it hits nearly all hosts, the wait remains, unless more than `f` replicas are restarted; the alternative is bug 6, which pays twice.

**Test.** `MonotonicClockTest` failed before the fix.

**Cost.** None.
