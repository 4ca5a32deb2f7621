# Bug 62: what liars can still do within the limits

**Found by** the project's own journal ([budgets](peer-budgets.md), [leader changes](leader-changes.md), [containment](containment.md)). **Open.**

| Part | How it shows | Cause, and the obstacle | Test |
|---|---|---|---|
| A leader just inside every limit stays | With `delay_to_deadlines:even` on 14 simulated members, p50 rises from 0.4 to 1.5 s, and no leader changes | The timeouts cover the declared network, on which an honest distant leader may be as slow. Tighter ones would depose it. Rotating leaders regularly would bound the harm, but costs view changes in a healthy cluster | `TimeBoundTest.leadersThatDelayUpToTheirDeadlinesAreReplaced` |

Forks that name no culprit, and the budgets, have [their own entry](bug-62-forks-and-budgets.md).
