# Bug 1042: made-up batches excused a leader that ordered nothing

**Found by** an independent model tester, on real processes with one patched replica. **Fixed.**

**How it showed.** The lying leader of an only lane saved nothing for as long as it liked, and kept the lead.

**Cause.** Batches are unsigned, and a replica stores any that a push source sends. Every check of the leader read the branch that had arrived last.
An entry replica took a bundle in such a batch for served, and never escalated it. Validators took one large batch for a full order window, which stopped their deadlines.

Reading the code showed three more inputs of that kind:

- A demand counted as committed on an unverified certificate.
- The throughput watch forgot a bundle once any batch had it.
- A batch that arrived before its view was known left the lane draining, and so without deadlines, for up to 90 s.

**Fix.** Only verified commits fill the window or meet a demand. For everything else `Lane.findLiveTip` is the one definition of the branch that counts.
`CommitDeadline` reduces it to the committed batches while an uncommitted one is two timeouts old, and for the rest of a view in which one was discarded.
Entry replicas and the watch then count those bundles as omitted, from their original times. [liveness.md](../../docs/internals/liveness.md#what-a-liar-can-forge) lists every such input.

**Rejected on paper.**

| Option | Why not |
|---|---|
| Escalate a bundle after two timeouts in one batch | The liar discards that batch sooner, and sends another |
| Count only batches that the engine has accepted | Most replicas have no engine of the lane, and a leader can propose a branch to one validator alone |
| Always count only commits | Credit would return a round later, and every replica would verify every lane's certificates |
| Distrust for the rest of the view after a late batch too | A paused replica or a slow disk would cause that for a day |

**Tests.** `ForgingLeaderTest` with the new lies `forge_batches` and `forge_backlog`: all nine runs were stuck before the fix. `CommitDeadlineTest`, and a case of `InclusionDeadlineTest`.
Its case of a full window filled that window with an uncommitted batch, which is this bug. That batch is now committed.

**What a liar still gains.** In the simulator, the worst client's p99 is 2.4 to 4.2 s with one liar of four, and 3.6 to 8.9 s with two of seven. The longest times are those of a liar
that also serves every demand, as in [bug 643](bug-643-leader-serves-only-demands.md). The tester's script, run once in each mode on a busy machine, saved nothing for 1 s and 4 s at most.
Its liar that serves demands kept the lead for about 12 s.

**Cost.** No format changes. A replica that has been lied to verifies one certificate for each commit of that lane until its view ends, and its credit returns a round later. Speed was not measured.
