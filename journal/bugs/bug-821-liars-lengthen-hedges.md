# Bug 821: lying leaders lengthened the timeout of every hedge

**Found by** tracing the worst member under simulated twins. **Fixed.**

**Cause.** A bundle that is in no batch was late after 1.5 times the *order delay*, the time for which the replica holds batches until their order. A stall of tier 2 and a twin's second branch
raised that to a second. Each hedge from one lying lane to the next then took up to 2 s.

**Fix.** Unless the replica's own leader reports an overload, the order delay counts for at most the least hedge delay, so the timeout is 0.4 to 0.6 s.

**Cost.** A log that is slow without such a report has more needless hedges, within their budget. A lying leader can still report an overload to its own committee.

**Test.** `StreamRoutingTest.aLongOrderDelayDefersAHedgeOnlyInAnOverload`. [Figures](../failover-tails.md).
