# One view timer

## Problem

Twenty-nine rules decided a leader change: a progress timer, a commit timer with its own backoff, two extensions and four kinds of
grace. The extensions read load signals that liars could forge. A paused leader was still noticed only after 0.8 s, which was the largest
avoidable part of every failure.

## What each change gained

`simulate load --members 28 --committees 4 --load-mb-s 8`, seeds 1 to 3, before the redesign of flow control. Worst second's p99, in ms.
Where a cell has two figures, the third run was not read.

| Fault | Before | One timer, and half of it for silence | The leader also reports late certificates, and regions are ranked |
|---|---|---|---|
| `pause:leaders` | 1,741, 1,905, 1,713 | 1,289, 1,687, 1,345 | 1,285, 1,419, 1,200 |
| `pause:even` | 2,411, 2,177 | 1,801, 1,744, 1,587 | |
| `throttle_upload:leaders` | 3,021, 2,785, 2,821 | 2,975, 2,563, 2,431 | 1,924, 1,784, 1,729 |
| `delay_proposals:even` | 2,687, 2,711 | 1,775, 1,699, 1,532 | 2,633, 2,105, 1,572, with transfers to liars |
| `crash:leaders` | 924, 1,305, 1,087 | 909, 1,369, 1,234 | |
| `censor:even` | 1,861, 1,819 | 1,787, 2,565, 2,046 | |

A paused leader's successor is now in its view after 0.41 to 0.49 s. The cost: a correct leader that stalls for over 0.36 s is replaced, which
happened in about one simulated run of three, through the model's rare long pauses. That second's p99 was 1.0 s.

## Options

| Option | Result |
|---|---|
| Halve the whole timeout | Rejected on paper. A commit behind a dead hub and a fetch needs all of it. Only silence can be judged sooner |
| No keepalives at all | The plan, and wrong. A leader that waits for votes then looks dead. The message stayed, but earns no time for a commit |
| Time only the gap between commits | Equal in most runs, but one throttled run took 2,901 ms instead of 1,924. With six proposals in flight it also tolerates six timeouts of delay |
| A late leader resigns | Rejected on paper. It cannot see that a voter's disk is slow, so every leader would resign. Its report is subject to each validator's own delays instead |
| Stop the timer during the own syncs | Rejected on paper. A pipelined leader keeps a sync pending for ever |
| One commit in two timeouts must take at most two round trips and an interval | Built and dropped. It replaced none of the leaders of `delay_to_deadlines` in the run that we traced |
| The successor proposes its predecessor's uncertified batches | Not built. Bundles that were sent to the dead leader must be resent anyway, and are at most a round trip younger |

## What went wrong

- **Throttled leaders hid from the timer.** Validators time a commit from their vote, but the batch had waited on the leader's link before
  that. Lanes took 1.0 to 2.0 s to replace such a leader, and 0.8 to 1.0 s with its own report. Tier 2 still takes 1.0 to 2.2 s.
- **The transfer extension had a second job.** Without it, entry replicas sent a 1 MB bundle to each new leader, five times in 4 s, and links of
  7 Mbit/s never drained. We first blamed the chunks. A lane whose transfers have proved slow now gets no bundle until a batch of its new leader has arrived.
- **The first assertion found a bug** in every run with twins: the rollback check raised the stored view before the voter had entered it (bug 521).
- **Leaders just inside the timer** [shrink the order window](bugs/bug-560-delay-shrinks-order-window.md).

## At scale

With the credits, at 48 MB/s, seeds 1 and 2 or seed 1 alone. On the global network half of the lanes needed 0.7 to 1.4 s from the claim to the first proposal:
a validator had asked a paused peer for the certified batch. A lane's certificates that arrived late in blocks also restarted the silence timer.

| `pause:even`, worst second in ms | 120, global | 120, continental | 300, continental |
|---|---|---|---|
| Before | 4,807, 5,711 | 2,147 | 2,319 |
| Only the leader's messages end a lane's silence, and signers of the timeout certificate are asked | 4,835, 4,871 | | |
| A pending request to another peer is abandoned too | 4,067, 3,873 | 2,139, 1,874 | |

That misses 1.5 s, and 3 s globally. Continental leaders propose again after 0.6 to 0.7 s, when the interrupted instructions are already a second old. They then start
again with a quorum that needs the most distant members, at a p99 of 0.9 s, behind the backlog.

## Epoch changes

A paused first leader is now replaced within one timeout, by the silence rule. An epoch change had a worst second of 0.61 to 0.67 s at 28 simulated
members, 0.96 s at 120, 1.18 s at 300, and 0.91 s in one run of 28 real replicas. Two costs remain:

- Unordered batches are discarded and resent. Keeping them needs lanes that span epochs.
- Committees are known only at the boundary, so their connections open then. The simulator starts with all connections open, and 28 replicas
  have most of them, so **neither figure shows that cost**. Drawing committees from the previous epoch's seed would remove it, but changes every verifier.
  Within an epoch, replicas now dial each lane's next leader in advance. That gain was not measured.

## Real processes

One run each of `bench stress` on `74a7b979`, before the credits, with 28 replicas on 32 cores. No baseline ran beside them. The worst second was 1.7 s with paused
leaders, 2.8 s with throttled ones and 2.9 s against twins. The backlog of a split took 4.1 s. Runs of `318631ba` with a paused third, killed leaders and packed censors
had worst seconds of 17.8, 6.1 and 10.1 s. They are void, since the host withheld 730 to 1,800 CPU seconds from each, and must be repeated. All runs saved every instruction.

## The whole redesign against the baseline

`bench stress` with seed 1 on a 32-core AMD EPYC virtual machine: 28 replicas, 20,000/s, three alternating runs. Every instruction was saved. The host withheld
113, 52 and 6 CPU seconds from the baseline's runs, and 22, 9 and 65 from the others. Latencies are p99, in ms.

| Case | Figure | `0975f69a` | `783d89df` |
|---|---|---|---|
| `fault/third-paused` | Normal | 632, 581, 563 | 554, 493, 519 |
| | Worst second | 2,417, 2,267, 2,032 | 1,555, 1,334, 1,425 |
| | Recovered | 582, 599, 579 | 419, 433, 421 |
| | Correct leaders replaced | 0, 0, 0 | 5, 2, 2 |
| `fault/leaders-killed` | Normal | 574, 565, 545 | 420, 419, 481 |
| | Worst second | 1,369, 1,197, 1,194 | 851, 820, 865 |
| | Recovered | 616, 658, 637 | 422, 485, 458 |
| | Correct leaders replaced | 0, 0, 0 | 3, 3, 3 |

The replacements include deliberate transfers, and were not traced. Only the newer build runs the second case with the ahead-of-time cache.
