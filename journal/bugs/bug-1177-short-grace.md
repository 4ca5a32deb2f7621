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

An independent model tester refuted a part of this: a grace that shrinks with the number of members would cover 1 s in small clusters. It does, and would not cover 3 s.

**Also tried, and not kept.** Tier 2's grace gained 1,050 ms at four members, falling linearly to nothing at 50. Calls were resent as often as before. It is in the history as a commit and its revert, "Try a longer grace for the roll call of small clusters".
The intact replica that is 1 s late then prevents the fork with 4 and with 6 members, and `ColdStartTest` has the same figures. `TimeBoundTest`, `KnownFailureTest`, `LiarSimulationTest` and `DiskLossTest` keep their results.
But small clusters have less slack than their median suggests. These are the recovery times of `simulate --members 4`, in ms, before and after:

| Runs | Median | 99th percentile | Maximum | Over 5 s |
|---|---|---|---|---|
| `--seed 2000 --runs 2500`: the 2,080 on fast networks | 377, 377 | 1,877, 2,878 | 3,968, 4,255 | 0, 0 |
| The 420 on slow networks, which have no bound of 5 s | 1,148, 1,148 | 4,371, 5,281 | 7,159, 7,460 | 3, 7 |
| The 657 runs of that campaign that measure recovery against liars | 454, 455 | 4,652, 4,863 | 6,252, 6,252 | 2, 5 |
| `--disk-loss --seed 1 --runs 200`: the 127 on fast networks | 765, 1,237 | 2,538, 3,089 | 2,764, 3,110 | 0, 0 |

No run failed. The late runs are few, but they are within the tolerated faults, and the gain is one second beyond them. Real processes were not measured.
A first variant lengthened the lanes' grace too. Committees are small in any cluster, so with 96 members a restart in a bare quorum took 2,258 ms instead of 1,260.

**Test.** `SupersededDiskTest.rolledBackMachinesKeepTheBlocksOfOneThatStartsThreeSecondsLate` and `...OneSecondLate`, which are expected to fail.
