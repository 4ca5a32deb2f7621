# Bug 136: a new disk adopted a discarded log

**Found by** an independent model tester, who tried to break the fix of bug 134. After a recovery plan, one of four members started on an empty disk. Two others paused for 2 to 3 s during its catch-up, and the fourth started on the discarded log. In 6 attempts, the new replica installed the discarded snapshot twice, and crashed four times. The paused replicas kept their log, and no wrong answer was shown.

**Cause.** `PlanFence` ignored *senders* until they had compared their log with a plan's proof, and a proof that the log was too short for fenced nobody. That was its fifth defect, after bugs 102, 131, 132 and 134.
They had one cause: nothing in a certificate said which of the two logs it belonged to.

**Fix.** The fence is gone. A plan starts a [term](../docs/recovery.md#terms), which is the high part of every round, and its first block is a boundary whose seed states that term.
A certificate is now judged by its view and the known boundaries, whoever sends it. The boundary is the plan's proof, so it needs no log to be compared with, and no storage of its own.

| Rejected on paper | Why |
|---|---|
| Fence by an uncompared proof too | A liar can still confirm falsely |
| A new signing domain, or a new field in the boundary | Released verifiers would refuse every later receipt. They accept any round and any seed |
| A lowest round that only the plan's holders know | Each later epoch would need a view change, and a quorum that lost the plan would build a log that its holders refuse |
| Act only on certificates that connect to the own chain | A snapshot connects to nothing |
| Keep the plan's epoch running | Its lanes would stay open to the discarded lane certificates |

The first version compared boundaries from the receiver's latest epoch on, so a running replica that was an epoch ahead never stopped. The new test showed that.

## What cannot be fixed

- **A replica or client that has not heard of the plan.** In run A the other members resume by a plan, and their messages are delayed. In run B they are destroyed, and the one reachable log is the last copy. A new disk gets the same messages in both, and should copy the log in B.
  It can only refrain from voting and answering, which it does until its nonce commits. An offline verifier likewise cannot know that a receipt was given up afterwards.
- **The order of two plans without a clock.** Members that restore backups from before the first plan hold the same bytes as if it had never existed, so no counter can make the second one higher. The time is the only input that differs.
  It is now signed, printed, and checked against each signer's clock, whereas the fence used a leader's block timestamp.

**Tests.** `DiskLossTest.aNewDiskThatIsCatchingUpTakesNoBlockOfADiscardedLog` failed before the fix. `DiscardedLogTest` adds a liar, snapshots and discarded epochs. Its `aNewDiskThatHasHeardOnlyTheDiscardedLogDoesNotCopyIt` is run A, and is expected to fail.

**Cost.** The plan file has version 2, so a plan needs this release's commands. A plan ends its epoch. After one, seeds have 96 random bits instead of 256, and a replica sends a notice of 21 bytes to each peer that addresses it, once in a block timeout.
A plan that 0.2.0 carried out has no term. Clusters that never use a plan send and store what they did before.
