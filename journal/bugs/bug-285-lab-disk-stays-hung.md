# Bug 285: the lab never ended `hang_disk` for a replica that started during it

**Found by** an independent model tester, in 2 of 2 runs.

**Cause.** The thread that follows the faults started after the store had opened, and the opening syncs.

**Fix.** It starts first.

**Test.** `LabReplicaTest`. **Cost.** None.
