# Bug 1176: a process that a plan had replaced voted beside its replacement

**Fixed** from protocol version 5 on. **Found by** a review of [bug 520](bug-520-process-under-plan-not-fenced.md), and reproduced in the simulator.

**Symptom.** A member's process is cut off, its replacement starts on an empty disk, and a plan names the replacement. The first process returns without having received the plan.
If the leaders left out the replacement's nonce, both voted in the plan's term. The member then counted as one of the `f` faulty ones. No fork was constructed.

**Cause.** The replacement signed before its nonce had committed, and nothing in the log told the earlier process whom the plan had named.

**Fix.** The boundary that starts a term repeats the plan's `NamedProcess`es, each a site and a nonce. The same list fixes bugs [1178](bug-1178-plan-promotes-lost-standby.md) and [1202](bug-1202-plan-carries-promotions.md).

1. Before that boundary, a replica signs in the term only if it has the plan, and the plan names no other directory of its site. This rule covered only votes for the first block, and now covers view answers and descendants too.
2. The boundary is newer than the named process, so it counts as the commit of its nonce, as a promotion does.
3. Any other directory of the site becomes stale at the boundary, also after a restart or a snapshot, until a later nonce commits. A nonce in the boundary's own block does not count for it.

A process nonce now has its start's tag. Without that, a named process that lost the boundary's commit record in a power cut would distrust its own disk.

| Considered, not built | Why |
|---|---|
| Treat a new term without a plan as a restart | The log is stalled while the term starts, so the process resumes by a roll call |
| Distrust the disk in that case | An intact member that the plan has ignored could no longer complete a quorum |
| Put the names in the term's timeout certificate too | Rule 1 does the same without a change to the engine's messages |
| Always fence the other process | A plan can stay pending after the log has resumed without it, so the other may be the later one. It exits only if it started before the draft |
| Never fence it | Its new nonce would evict the replacement |

**Tests.** `ReplacedProcessTest.aProcessThatAPlanHasReplacedSignsNothingInItsTerm` was the expected failure, and now founds its cluster at version 5. `anEarlierHostThatRestartsSignsNothingBesideTheProcessThatAPlanNames` is new.
It was not run on real processes, where it needs leaders that omit a nonce.

**Cost.** 20 bytes for each named process in that boundary, and so in later receipts. A replica that restarts between the term's start and its boundary needs the plan again. Version 4 is unchanged, and keeps the bug, which the expected failure `aProcessThatAPlanHasReplacedSignsNothingInItsTermInVersion4` shows.
