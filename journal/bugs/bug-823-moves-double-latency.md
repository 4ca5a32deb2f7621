# Bug 823: streams left lanes that only tier 2 had made slow

**Found by** a seed of `TimeBoundTest` that an unrelated change had reshuffled. **Fixed** for streams that are not throttled.

**Cause.** While tier 2's leader delays up to its deadline, each lane looks failing in turn. A stream that moves first waits until its sent bundles are ordered, which doubled a latency of 1.6 s.

**Fix.** While the order windows are nearly full and no overload is reported, only a throttled stream moves. It must, or it could stay in a saturated lane. Late bundles are hedged as before.

**Test.** `TimeBoundTest.streamsStayInTheirLanesWhileTierTwoDelaysUpToItsDeadline`. [Figures](../failover-tails.md).
