# Bug 136: a running client believed the holders of a discarded log

**Fixed in 0.4.0,** [by a wait before each term](bug-333-plan-ignores-offline-replica.md#leases) and by removing the exemption of `status` and `governance`. Of "What remains" below, only the committing quorum of holders does, as a limit.

`governance show` and `propose` first accepted the answers of a quorum instead of a nonce, because they have no client key. Holders, liars and emptied disks can form such a quorum, so
replicas now prove freshness without a token (`FreshEpochFetcher`). All such callers share one member's quota, and learn the log's size, as they do from any boundary.

**Found by** an independent model tester, for [replicas](bug-136-new-disk-adopts-discarded-log.md). A model developer showed the client's half on four real replicas:
over two minutes after its payment was given up, an SDK client still got `settled` for it, and a receipt for its retry, from one cut-off holder.

**Cause.** Only `connect` proved that the log was alive. Afterwards any valid certificate at the floor passed, for ever. The resumed replicas were below that floor, so the client even preferred the holder.

**Fix.** A read, follower page, retry or governance record needs a committed nonce that was drawn at most 30 s before the call, by both the monotonic and the wall clock. Holders without a quorum cannot commit one,
and one from the resumed log shows its term. `governance submit`, which does not connect, [needs a quorum's answers](bug-221-command-keeps-discarded-boundary.md).

**Tests.** `DiscardedAnswerTest.noAnswerIsTakenFromALogThatCommitsNoNonce` and `.aClientLeavesItsOwnReplicaForTheResumedLog`.

**Cost.** A running client or gateway reads nothing once the log has had no quorum for 30 s, as was already so for new ones. A read or retry after 30 s without a proof waits for one commit.

## What remains

- **A quorum of holders that still commits.** It shares more than `f` members with the plan's signers, each of which must run two replicas. Take a run with the plan, in which the resumed replicas' messages are delayed, and one without any plan.
  The client gets the same messages in both, and must answer in the second. No fix is possible. `aClientThatReachesOnlyACommittingQuorumOfHoldersRefusesThem` is the first run, and is expected to fail.
- **A plan within 30 s of the discarded log's last commit.** A nonce for every call would close that. It was rejected because a member of 300 may start one every 1.5 s at a replica, so a statement or feed, which reads each block's outcomes, would fall behind the log.
- **`status`, `governance show` and `propose`** promise to work without a quorum. If only holders answer, more than `f` of them, they print the discarded configuration, as they must for a stopped log without a plan.
