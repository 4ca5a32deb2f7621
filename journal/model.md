# Model checking the engine

The arguments for the relaxed chain rule and for recovery by nonce in `docs/internals/protocol.md` are a paragraph
each, so they needed a mechanical check.

## Getting the search to end

Messages, leaders and timers were never modelled: a signature is public, and the adversary schedules every
step. That over-approximates every network.

| Version | 4 proposals, 3 views | 3 proposals, 3 views, power losses |
|---|---|---|
| Voter sets by proposal; a view may be answered at any time | Not finished in 20 s | 1,198,096 states |
| Validators sorted, dead values cleared, answers given as early as possible | 812,126 states, 3 s | 536,011 states |

The three reductions went in together, so their separate gains are unknown. One more proposal costs a factor
of 33 (812,126 to 26.7 million), one more view a factor of 5, and one lost disk a factor of 34.

View answers are stored as the signer's lowest lock for each view, not as a set of bases. That alone would
let an answer from before a restart cover a proposal that carries the restart's nonce, which no real signature
can. Answers are therefore kept by the number of restarts so far.

## Results

No counterexample to the rules. All 13 planted bugs give one.

Wrong guess: that every planted bug would produce conflicting commits within four proposals. Without the
nonce check there are none (2.65 million states), because an old commit uses up a proposal. With five the
search reached its 3 GB limit at 19.8 million states. That row, and the one without `raiseTo`, assert the two
lemmas instead.

Passing an expression that mentions `p` as another argument of an inline with a parameter `p` makes Spin
6.5.2 print syntax errors until it crashes. `vote_view` exists to avoid that.

## What reading the code found and the model could not

Each has a regression test, which failed before the fix.

| Defect | Effect |
|---|---|
| The engine followed any certified view | A corrupted committee could certify round 2^62, and its correct members threw at their next complaint. That stopped their votes in tier 2 too. A candidate outside the committee made the leader member -1 |
| A lane's marker, once cleared, stayed clear in the next epoch | A lagging committee could commit a wiped replica's nonce in the old epoch. The replica could then resume the new epoch's lane from its empty disk |
| The view of an uncertified ancestor was not checked | A leader could attribute a boundary block to any faulty member, and so choose among f seeds |
| A `NewView` with an invalid certificate was answered | No conflict, since the model allows such answers, but the validator left its view for a known liar |
| Invalid batches of the next epoch were buffered | Their summaries escaped the byte limit: 32 messages of up to 4 MiB from each sender |
| `SignatureCollector` searched an empty list | A stack overflow, which no caller could reach yet |

## Fuzzing running replicas

An engine ignores a sender for the epoch after one bad certificate, so blind mutation tests little after the
first hit. The fuzzer discards mutations of signed parts, and unit tests cover those.

With 15 times the default inputs (120 runs of eight replicas, and every message decoder) nothing escaped.

For corrupted committees the first version mutated bytes and accepted every lane signature. It did not find
the first defect above when that was planted again, probably because it needs an exact value at one offset.
`LaneMessageForger` draws each field from real and extreme values instead, and finds it with 7 seeds of 8. Its first
run showed empty logs, which was the test's fault: its certificates bore the recipient's own bit, so recovering
replicas concluded, correctly, that their disks were old. It now starts after the recovery.
