# Leads about storage that needed no change

| Lead | Result |
|---|---|
| Two replicas below the only running peer's horizon block each other | Not reproduced. In `RetentionTest.twoReplicasBelowTheHorizonOfTheOnlyPeerBecomeComplete`, both become complete within 12 s under a period of 16 s, also when that horizon has passed their snapshots. By the code, they then wait for a horizon of their own, which a period of 0 would prevent. Not waiting would delete blocks on one peer's word, which is bug 1160 |
| `/readyz` passes for the first 8 s of a hung disk, and after a restart with an unreadable sector | Fixed earlier. `MonitoringServerTest` and `ArchiveOutageTest.reportsAnUnreadableSectorAfterARestart` pass |
| A volume that is absent at the very first start is taken for a local archive | True by the code, and unchanged: a bare mount point equals an archive directory on the local disk, which is allowed. A later mount hides the files and deletes none. The manual says to mount first |
| A gateway whose standard error blocks pays nothing, and one without `--checkpoints` exits after half a period | Both are the fixes of bugs 440 and 854, whose tests pass. Going on would lose the record of a caller, or the keys of payments |
| `execution diverged` on a new disk under a jar | The test of bug 660 passes, and no other cause is known. It was not run again on real processes |
| Twins stay behind | Not traced. A member that runs twice is faulty, and nothing is promised to it |
