# Bug 136: a new disk adopted a discarded log

**Fixed in 0.4.0,** [by a lease](bug-333-plan-ignores-offline-replica.md#leases) that [emptied disks cannot grant](../copying-after-a-plan.md). That entry refutes the first item of "What cannot be fixed" below.

**Found by** an independent model tester, who tried to break the fix of bug 134. After a recovery plan, one of four members started on an empty disk. Two others paused for 2 to 3 s during its catch-up, and the fourth started on the discarded log. In 6 attempts, the new replica installed the discarded snapshot twice, and crashed four times. The paused replicas kept their log, and no wrong answer was shown.

**Cause.** `PlanFence` ignored *senders* until they had compared their log with a plan's proof, and a proof that the log was too short for fenced nobody. That was its fifth defect, after bugs 102, 131, 132 and 134.
They had one cause: nothing in a certificate said which of the two logs it belonged to.

**Fix.** The fence is gone. A plan starts a [term](../../docs/reference/recovery.md#terms), which is the high part of every round, and its first block is a boundary whose seed states that term.
A certificate is now judged by its view and the known boundaries, whoever sends it. The boundary is the plan's proof, so it needs no log to be compared with, and no storage of its own.

| Rejected on paper | Why |
|---|---|
| Fence by an uncompared proof too | A liar can still confirm falsely |
| A new signing domain, or a new field in the boundary | Released verifiers would refuse every later receipt. They accept any round and any seed |
| A lowest round that only the plan's holders know | Each later epoch would need a view change, and a quorum that lost the plan would build a log that its holders refuse |
| Act only on certificates that connect to the own chain | A snapshot connects to nothing |
| Keep the plan's epoch running | Its lanes would stay open to the discarded lane certificates |

The first version compared boundaries from the receiver's latest epoch on, so a running replica that was an epoch ahead never stopped. The new test showed that.

## A new disk that reaches only holders

It copied their log, exited when it met the others, and had to be emptied again. We had called that unavoidable, since the one reachable log may be the last copy.
But nothing can resume before a quorum runs, so the copy can wait for one. A replica that starts untrusted now commits no block, and fetches no snapshot, until `q - 1` peers have announced no later term than its own.
That costs a round trip, and the last copy of a log is not duplicated while fewer than a quorum run.

**Still open.** A trusted replica that missed the plan does not wait, since every start of the cluster would become all-to-all. `DiscardedLogTest.aTrustedReplicaThatMissedThePlanDoesNotFollowTheDiscardedLog` is expected to fail.

## What cannot be fixed

- **A replica that hears of no plan from a quorum.** Its `q - 1` peers share at least `f` with the plan's other members, and those can all lie or have lost their disks. It cannot wait for more, since `f` may be down.
  An offline verifier likewise cannot know that a receipt was given up afterwards.
- **The order of two plans without a clock.** Members that restore backups from before the first plan hold the same bytes as if it had never existed, so no counter can make the second one higher. The time is the only input that differs.
  It is now signed, printed, and checked against each signer's clock, whereas the fence used a leader's block timestamp.

**Tests.** `DiskLossTest.aNewDiskThatIsCatchingUpTakesNoBlockOfADiscardedLog` failed before the fix. `DiscardedLogTest` adds a liar, snapshots and discarded epochs. Its `aNewDiskThatHasHeardOnlyTheDiscardedLogDoesNotCopyIt` failed before the wait for a quorum.

**Cost.** The plan file has version 2, so a plan needs this release's commands. A plan ends its epoch. After one, seeds have 96 random bits instead of 256, and a replica sends a notice of 21 bytes to each peer that addresses it, once in a block timeout.
A plan that 0.2.0 carried out has no term.
