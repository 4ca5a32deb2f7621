# Bug 182: a plan resumed below a restored snapshot

**Found by** an independent model tester, on `2de0d0ab`.

**How it showed.** Running replicas were copied segments first, so each backup's `snapshot` was newer than its log. The restored replicas stood at height 520, `recovery propose` resumed from 403, and `submit` timed out.
With one such backup, the plan silently gave up that replica's state, and the replica exited with 1 at every start.

**Cause.** A snapshot's block has no certificate, so the replica reported its old lock, and claimed to hold that block, which it could no longer extend.

**Fix.** It reports the certificate that the snapshot's block carries, and that it cannot extend it. `propose` then refuses, and names the remedy: restore the backup without the snapshot. A replica that a plan has ignored exits with 2.

Resuming from the snapshot was rejected on paper. No certificate proves its block or its state, so one liar could invent both.

**Test.** `DiskLossTest.noPlanIsDraftedBelowASnapshotThatEndsALog` failed before the fix.

**Cost.** None.
