# Bug 42: a replica whose disk hung was ready and spare

**Found by** an independent model tester.

**How it showed.** With its syncs blocked for 45 s, a replica passed `/readyz`, counted as spare in `status`, and confirmed a governance
record. Stopping another replica, or adding a member, then halted the log.

**Cause.** Commits are applied in memory, and every check looked only at the last commit. Nothing timed a pending sync.

**Fix.** `DiskMonitor` reports a disk that has completed no pending sync for 8 s, and execution that stands still for as long below a
certified state. A pause of the process does not count. Both faults reach the health checks, `GetStatus` and the governance check. A hung
sync also reaches the client API and both engines. The lab has the fault `hang_disk`, and one simulator seed in 16 draws it. It is added by the seed's number, so that all other seeds
keep their runs.

**Tests.** `HungDiskTest.aHungDiskIsReportedAndCostsTheLeadershipOfALane` and `.executionThatHangsAloneIsReported` fail without the fix.
`.aPauseDuringASyncIsNotAHungDisk` guards against a false alarm.

**Cost.** A replica whose syncs take over 8 s each is now unready and does not lead. For the first 8 s of a hang it still looks healthy.
