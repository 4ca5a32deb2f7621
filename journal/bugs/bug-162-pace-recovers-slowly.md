# Bug 162: a lane stayed slow long after its relays' queues had gone

**Found by** the project's simulator: `simulate --seed 220035` recovered in 6.3 s instead of 5.

**Cause.** While the liars were active, a correct leader's relays showed queues of 200 to 350 ms, and `CongestionLimit` lowered its pace to 0.6 MB/s, below the load.
Afterwards every report was 0, but the limit grew by only 16% a second, so the backlog drained slowly.

**Fix.** After twelve round trips without any queue, the limit grows eight times as fast. This is one of the changes for [bug 72](bug-72-recovery-after-outages.md).
It alone takes the seed to 3.2 s, the others alone to 3.4 s, and all together to 2.8 s.

**Tests.** `StarvedStreamTest.aLaneDrainsItsBacklogAfterFeignedRelayQueues` runs the seed, which failed before those changes.
`CongestionLimitTest.recoversWithinFiveSecondsOnceTheQueuesAreGone` covers the rule.

**Cost.** None was measured.
