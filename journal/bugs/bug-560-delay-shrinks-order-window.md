# Bug 560: leaders just inside the timer shrink the order window

**Found by** `simulate load --fault delay_to_deadlines:even`. It came with the credits, and was never released.
**Fixed:** the [reserve](../credits.md) keeps the load from before the backlog, and lasts longer while the load has not risen.

**How it showed.** With 14 members at 6 MB/s, p99 rose to 11 s and goodput halved. Before the credits, p99 was under 2 s.

**Cause.** The time to order a batch steps from 0.4 to about 1.3 s without any queue. The gap in ordering lowers the measured load, and with it the leader's
reserve, so a backlog starts. The minimum delay is not updated during a backlog, so every batch counts as late and the rate decays.

**Test.** `TimeBoundTest.instructionsAreSavedWithinThreeSecondsWhileLeadersDelayUpToTheirDeadlines`.
