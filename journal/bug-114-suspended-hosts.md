# Bug 114: the log waited five minutes after its hosts were suspended

**Found by** an independent model tester. Three of four hosts were suspended for 130 s. The log resumed after 300 s, against 1 s before the fix of bug 6.

**Cause.** `CLOCK_MONOTONIC` stops during a suspend, so the correct wall clock seemed to have stepped.

**Fix.** Steps are measured against `CLOCK_BOOTTIME`.

**What cannot be fixed.** After a hypervisor's pause that the guest kernel does not count, the wall clock has advanced and no other clock has. That is also what a wrong step shows:
`LogTimeTest.theLogResumesAtOnceAfterHypervisorsHavePausedAllHosts`, which is expected to fail, gives the replicas the same clock readings as the three-minute case of
`.aBriefStepOfAllClocksDoesNotMoveTheLogsTime`. A block with the new time is [bug 6](bug-06-clock-step.md) in one run, and a block with the old time is [bug 7](bug-07-backdated-blocks.md) in the other.
Up to `f` hosts that were not paused prove nothing, since they may lie. So the log waits for as long as the pause, five minutes at least, or until more than `f` replicas restart.

**Test.** `MonotonicClockTest` failed before the fix.

**Cost.** None.
