# Bug 1177: an intact replica that starts a second late cannot prevent a fork

Open, and outside the promises: it takes more than `f` unnoticed rollbacks. **Found by** a review of the manual's limits.

**Symptom.** Two machines of four are rolled back with their marks, and start with a replica that lags. If the intact one starts 1 s later, the three have already resumed, and the log forks.

**Cause.** A roll call of a quorum waits only 350 ms for the others. [No protocol](../../docs/reference/recovery.md#why-the-log-does-not-fork) can wait for ever, but that argument does not choose the time.

**Tried.** A grace of two base timeouts, in the simulator. The recovery times are of the 160 runs with a bound of 5 s, among seeds 1000 to 1199 with four members.

| Grace | Intact replica 1 s late | 3 s late | Recovery: median, 95th percentile, maximum |
|---|---|---|---|
| 350 ms | Forks with 4 members, not with 6 | Forks with 4 members | 351, 1,354 and 2,348 ms |
| 1,400 ms | Holds with both | Forks with both | 355, 1,921 and 3,482 ms |

**Not kept.** Every start of a bare quorum would pay a second of its 5 s, and 1,000 members [already need 4.2 s](../every-start-is-stale.md). Machines that boot after a power cut usually differ by more than any grace that fits in that bound.
Only a longer bound for cold starts would make room for a useful one.

An independent model tester refuted a part of this: a grace that shrinks with the number of members would cover 1 s in small clusters. That is untried, and would not cover 3 s.

**Test.** `SupersededDiskTest.rolledBackMachinesKeepTheBlocksOfOneThatStartsThreeSecondsLate`, which is expected to fail.
