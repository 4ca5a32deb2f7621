# Bug 1220: while a block was missing, `/readyz` hid a lost archive

Fixed. **Found by** an independent model tester, on real processes. All replicas had lost one block, and three then lost their archives. They still said "no member has more of them",
which permits replacing the fourth disk. A receipted payment in an intact block was then on no replica.

**Cause.** The check reported the missing blocks first, and so never reached the archive.

**Fix.** A failed archive comes first. `tierlog_backfill_sources` counts every other voter meanwhile; it was 0 in the test before that change.

**Test.** `MonitoringServerTest`, which failed before the fix.

**Cost.** None.
