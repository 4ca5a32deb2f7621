# Bug 160: a resumed lane could repeat a view

**Found by** `simulate --seed 200146 --disk-loss`, as the only safety violation of 4,900 seeds on `2136ec43` (1,200 with `--disk-loss`, 1,200 with `--governance`). Member 0 voted in view (2, 1) of its lane, lost its disk with two others of that committee, and later voted in view (1, 0). Two other seeds, both with liars, resumed late: bugs [161](bug-161-slow-boundary-discovery.md) and [162](bug-162-pace-recovers-slowly.md).

**Cause.** A lane [resumed](../../docs/reference/recovery.md#lanes) once all its members had answered, even if the lost disks were a whole quorum. The fourth member had been down during round 2, so nobody knew of it.
That can fork the lane, which tier 2 contains, and can name honest members as double signers. It was not shown on real processes.

Reading the rule showed a second case. A trusted member of every quorum has complained about the round before the highest one, but need not have entered that. The resumed member then voted in that highest round again.

**Fix.** A lane resumes only with a trusted member of every quorum, and skips one more round. Otherwise it waits for the next epoch, which a recovery plan now starts by itself.

Jumping to a fresh round that is derived from the log's time was rejected on paper. It repeats no view, but the lane would still fork from a commit that only other committees hold.

**Tests.** `RecoveryTest.aLaneThatHasLostAWholeQuorumOfDisksSignsInNoRound` and `.aResumedLaneSkipsTheRoundThatItsWitnessesMayHaveAuthorised` failed before the fix. `SimulateCommandTest.aResumedLaneRepeatsNoView` runs the seed, but no longer reaches this rule, since its plan now ends the epoch.

**Cost.** A lane resumes one round later. One that has lost two thirds of its disks, without a plan, stays stopped until the next epoch, and its streams use the other lanes.
