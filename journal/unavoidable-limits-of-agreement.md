# Limits of agreement that no fix can remove

[Bug 6](bugs/bug-06-clock-step.md) has the arguments for a quorum with a wrong time, and for block times that are off by up to two minutes.

## A corrupted committee against 99 liars

A committee of `m` tolerates `floor((m - 1) / 3)` liars, so `k` committees of 300 members tolerate at most `(300 - k) / 3` together. From four committees on that is less than 99, and
every assignment has a corrupted one. With two or three, an assignment would have to divide the liars almost exactly, and they look like correct members until they act.
Overlapping or sampled committees need [298 members each](../docs/internals/committee-sizing.md) for a risk of 1e-9. So a corrupted committee can only be
[contained](../docs/internals/ordering.md#containment): it can delay its lane, and never changes the order.

## 5 s against a run of lying leaders

A member that has behaved correctly so far may be a liar, so no rule that selects leaders avoids all 99. A lying leader cannot be told from a distant one before a round trip has passed,
and 33 round trips of 154 ms exceed 5 s. Some draw of the leaders therefore misses the bound, whatever the timeouts. Leaders in parallel, or none, do not help in the worst case:
agreement that tolerates `f` faults has runs of `f + 1` rounds even if members only crash, which is 100 message delays, or 7.7 s.

Only the probability can be lowered. With today's timeouts a lying leader costs about 1.3 s, and [more than three lead in a row](../docs/internals/consensus.md#timeouts) in 1.1% of draws.
That figure is a choice and not a limit: shorter timeouts would depose correct leaders.
