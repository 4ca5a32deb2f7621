# Bug 454: a leader that omits nonces makes a cold start all-to-all

**Fixed** by [two hops](#fix). `ColdStartTest` has the cases. An independent model tester found it by reading.

After a power cut every replica awaits a nonce. One whose nonce the leader omits for four base timeouts sends it to all validators, which then watch for it. In two simulated runs with 48 members and one such leader, 2,213 of the 2,256 pairs
carried a nonce request. Without the liar, no message type used more than 774. The log commits meanwhile, but a replica passes `/readyz` and proves freshness only once its nonce has committed.

Each validator watches one nonce at a time, so a leader that proposes only the watched ones should be able to prolong that state. This was not run.

| Option | Why it was rejected on paper |
|---|---|
| A resumed replica asks for a new leader when its own nonce is overdue | The leader proposes a third of the nonces, and the rest are no quorum |
| A replica that already watches another's nonce does not broadcast its own | A liar's nonces would then suppress every correct replica's |

## Fix

The owner sends an omitted nonce to one group of at most 32 consecutive validators. If the leader omits it for another timeout, each of those sends it to one other group, chosen by its own index
and the attempt. A validator that got it second hand sends it only to the leader, so a slow log causes no echo. Above 32 members, replacing such a leader takes one timeout longer.

Rows and columns of a grid were rejected on paper: only two validators connect each pair, so a faulty third leaves a ninth of the correct ones uninformed, and a quorum needs all of them.
