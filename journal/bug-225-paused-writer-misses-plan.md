# Bug 225: a paused writer missed a plan of 0.2.0 replicas (partly open)

**Found by** an independent model tester, who tried to break the fix of bug 175. The writer confirmed a dropped payment, and paid another twice.

**Cause.** Such a plan starts no term, so the writer reads its last record again after an outage. It counted an outage in maintenance rounds, and a paused process runs none.

**Fix.** It also does so if 8 s have passed since its last proof, and decides that after the log has answered.

**Open.** Another tester then left a retry waiting in the paused writer's socket. The writer paid it again before any proof, in 5 of 5 runs, also with replicas of this release. Its next record became the anchor, so once the plan stayed unnoticed. Not yet tried: sending nothing while the last proof is 8 s old.

**Test.** `paysNoKeyAgainAfterAPauseThroughAPlan` is an expected failure. `WriterOutageTest.provesNoOwnershipAfterAPauseThroughAPlanWithoutTerms` failed before the fix.

**Cost.** Below protocol version 3, one more read after 8 s without a proof. If all replicas have lost that record, the writer takes over again, which cost 48 s of 503 in one run.
