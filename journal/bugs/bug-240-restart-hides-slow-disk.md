# Bug 240: a restart hid a slow disk

**Found by** a model developer, from a lead in the fix of [bug 117](bug-117-slow-disk-halts-log.md).

**How it showed.** One of four real replicas had syncs of 1.5 s and was restarted. `/readyz` passed for 7.8 s, so a rolling restart would have stopped the next replica.

**Cause.** The five samples of `DiskMonitor` started at zero, and a replica can commit a block before its first sync ends.

**Fix.** A replica reports no recent commit until it has timed a sync that wrote something. Until one such sync has been fast, a single slow one, pending or complete,
makes the disk slow. The median that postpones complaints is unchanged.

**Rejected on paper.** Samples that start as slow would show every healthy replica as `slow_disk` after a start, and for good while the log is halted.

**Test.** `HungDiskTest.aRestartedReplicaWithASlowDiskIsNeverReady`.

**Cost.** After a start, `/servingz` and `/readyz` wait for one sync. `status` shows `slow_disk` only once that sync has reached the limit, 1 s by default.
