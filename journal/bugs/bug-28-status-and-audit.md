# Bug 28: wrong verdicts of `status` and `audit`

**Found by** independent model testers, and the limits in docs/reference/audit.md. `status` said NO QUORUM while the log committed. `audit --replica` failed on a good log after a key rotation, and passed a source that ended early.

**Cause.** `status` merged both tiers into one state. `audit` knew only the genesis, and took the source's word for the end of the log.

**Fix.** A replica that votes only in tier 2 is `lane_recovering`, and counts there. `audit --replica` fetches the latest epoch, has `--bootstrap`, proves a fresh checkpoint, and fails if the source ends before it.

Two triggers have no fix. An old copy of a directory is, byte for byte, the whole log of an earlier time, so no offline check can tell that it ends early. And damage in bytes that are not read cannot be seen, while skipping them is the purpose of `--state`. The verdict no longer claims either: it names the blocks that it covers, and whether the end is confirmed.

**Test.** `ClusterStatusTest.aReplicaThatRecoversOnlyInItsLaneCountsInTier2` and the two audit tests of `ReconciliationCommandsTest` failed before the fix. `ClusterStatusTest.unreachableRecoveringAndLaggingReplicasDoNotCount` had asserted the bug; its replica now recovers in tier 2.

**Cost.** An audit of a replica takes one commit more, or 15 s more if the log has stopped.
