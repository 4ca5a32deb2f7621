# Bug 62: what liars can still do within the limits

**Found by** the project's own journal ([budgets](peer-budgets.md), [leader changes](leader-changes.md), [containment](containment.md)). **Open.**
Three parts were reproduced, and each has an expected failure. No fix was built; the obstacles below are from reading.

| Part | How it shows | Cause, and the obstacle | Test |
|---|---|---|---|
| A leader just inside every limit stays | With `delay_to_deadlines:even` on 14 simulated members, p50 rises from 0.4 to 1.5 s, and no leader changes | The timeouts cover the declared network, on which an honest distant leader may be as slow. Tighter ones would depose it. Rotating leaders regularly would bound the harm, but costs view changes in a healthy cluster | `TimeBoundTest.leadersThatDelayUpToTheirDeadlinesAreReplaced` |
| A fork names no culprit | 3 of 24 simulated forks, not the half that was reported earlier. All 24 were recorded as evidence | In all three, the two certificates differ in rank. A correct member may have signed both, so naming the common signers would accuse it. Waiting for a pair of one rank would delay the suspension, and liars need never produce one | `LiarSimulationTest.everyForkNamesItsDoubleSigners` |

**Not reproduced:** that a coalition multiplies the budget of one peer, and that deferred work and reads of history are not charged. Both follow from the design.
The budgets are measured CPU time in the server's transport, which the simulator does not run, so they have no test.
