# Bug 454: a leader that omits nonces makes a cold start all-to-all

**Open.** `ColdStartTest` has it as an expected failure. An independent model tester found it by reading.

After a power cut every replica awaits a nonce. One whose nonce the leader omits for four base timeouts sends it to all validators, which then watch for it. In two simulated runs with 48 members and one such leader, 2,213 of the 2,256 pairs
carried a nonce request. Without the liar, no message type used more than 774. The log commits meanwhile, but a replica passes `/readyz` and proves freshness only once its nonce has committed.

Each validator watches one nonce at a time, so a leader that proposes only the watched ones should be able to prolong that state. This was not run.

| Option | Why it was rejected on paper |
|---|---|
| A resumed replica asks for a new leader when its own nonce is overdue | The leader proposes a third of the nonces, and the rest are no quorum |
| A replica that already watches another's nonce does not broadcast its own | A liar's nonces would then suppress every correct replica's |

A fix probably has the roll call's aggregators broadcast the omitted nonces as one set, which the validators watch as a whole.
