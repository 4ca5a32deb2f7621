# Bug 62: what liars can still do within the limits

**Found by** the project's own journal ([budgets](../peer-budgets.md), [leader changes](../leader-changes.md), [containment](../containment.md)). **A limit:** such a leader cannot be told from a correct one with a distant quorum, and [a tighter rule](../view-timer.md#options) failed again. What it may cost is [bug 560](bug-560-delay-shrinks-order-window.md).

| Part | How it shows | Cause, and the obstacle | Test |
|---|---|---|---|
| A leader just inside every limit stays | With `delay_to_deadlines:even` on 14 simulated members, p50 rises from 0.4 to 1.5 s, and no leader changes | The timeouts cover the declared network, on which an honest distant leader may be as slow. An order deadline of 716 ms and a slow commit of 408 ms removed these liars in three seeds of three. They also deposed 18 honest leaders instead of 8 in six runs with backlogs, and a liar can stay inside any limit. Its p99 of 1.8 s is within the 2 s. Rotating leaders regularly would bound the harm, but costs view changes in a healthy cluster | `TimeBoundTest.leadersThatDelayUpToTheirDeadlinesAreReplaced` |

Forks that name no culprit, and the budgets, have [their own entry](bug-62-forks-and-budgets.md).
