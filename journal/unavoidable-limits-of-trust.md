# Limits of trust that no fix can remove

Each argument gives two runs that some party cannot tell apart, and in which it must act differently.

## A rollback without a trace

[Bug 2](bugs/bug-02-superseded-disks.md#what-cannot-be-fixed) has the two runs. Only state outside the snapshot helps, such as a hardware counter, which a virtual machine's snapshot may include too.

## A halt, and a plan, after more than f lost disks

Take four replicas, of which 1 and 2 start on empty disks. Replica 3 has the log up to height h, and 0 reports the same.

- In run A that is the whole log.
- In run B, 0, 1 and 2 had committed block h + 1, and a client has its receipt. Replica 3 was slow, and 0 is the one liar, or is only unreachable.

Replicas 1 to 3 hold the same bytes and get the same messages in both. If they resume by themselves in A, they do so in B, and reuse the receipt's index. A protocol that keeps saved instructions must therefore halt in A.
It can resume only where the answers include a correct, intact member of every quorum, which takes `n - q + f + 1` of them. Endorsements, [since deleted](every-start-is-stale.md), reached that bound, and the Spin model found conflicting certificates with one fewer.

Below it, only knowledge from outside can tell A from B, such as the members' receipts. That is the plan. If its signers are wrong, block h + 1 is lost although its receipt verifies: no replica that takes part has it, and an offline verifier cannot learn of a later plan.

## A quorum of stolen vote keys

A verifier knows the members only by their keys. Whoever holds a quorum of one epoch's replica keys can run that many replicas, on its own copy of the log, and every message that they sign is one that the real members could have signed.
No verifier can refuse the one run and accept the other. The same thief is `q > f` liars, and agreement is impossible with a third.

Signing plans with governance keys would not narrow this. The thief needs no plan: it signs the complaints, the view and the commit of a new term directly.
The governance key only keeps fewer intruders than a quorum from approving changes in their victims' names.
