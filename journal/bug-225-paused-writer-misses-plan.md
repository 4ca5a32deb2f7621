# Bug 225: a paused writer missed a plan of 0.2.0 replicas

**Found by** an independent model tester, who tried to break the fix of bug 175. The writer confirmed a dropped payment, and paid another twice.

**Cause.** Such a plan starts no term, so the writer reads its last record again after an outage. It counted an outage in maintenance rounds, and a paused process runs none.

**Fix.** It also does so if 8 s have passed since its last proof, and decides that after the log has answered.

**Test.** `WriterOutageTest.provesNoOwnershipAfterAPauseThroughAPlanWithoutTerms` failed before the fix.

**Cost.** Below protocol version 3, one more read after 8 s without a proof.
