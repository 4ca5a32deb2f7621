# Bug 60: a replica that restarted in a suspended lane stayed unready

**Found by** an independent model tester.

**How it showed.** After liars had their lane suspended, its honest member was restarted. It followed the log, but failed `/servingz`
with "recovering in lane 0" for as long as it was watched.

**Cause.** A validator recovers in its lane through that lane's engine, which does not run while the lane is suspended.

**Fix.** `ReplicaStatus.isLaneActive` is true in a suspended lane, where there is nothing to vote on. The next epoch starts new engines.

**Test.** `LiarSimulationTest.memberOfASuspendedLaneIsActiveAfterARestart`.

**Cost.** None.

**A related lead that is no bug.** `BlockRules.isBoundaryDue` skips a multiple of the epoch duration that falls in an epoch's first 16 blocks. That epoch
ends at the next multiple, so it lasts at most one duration after those blocks, as any other does. A suspension is not prolonged.
