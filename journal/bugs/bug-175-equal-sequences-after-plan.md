# Bug 175: a writer that ran through a recovery plan confirmed an unpaid key

**Found by** an independent model tester, who attacked the fix of bug 170. A plan dropped a writer's takeover and its one payment. Another gateway took over and paid another key.
The first then called the dropped key settled, and paid the other one again. A restart did not repair its table.

**Cause.** The proof of ownership compared only sequences, which were equal again. The next payment became the table's anchor, and hid the dropped row from later checks.

**Fix.** A writer fails once the log's term differs from that at its start, and no table takes a record from a later term before it is verified again. Replicas of 0.2.0 start no term,
so before protocol version 3 a writer also reads its last record after a long outage.

A writer that was paused throughout could still sign a waiting payment before it learned of the plan: [bug 225](bug-225-paused-writer-misses-plan.md).

**Test.** `WriterOutageTest.provesNoOwnershipAfterAPlanDespiteEqualSequences`.

**Cost.** Every plan costs each running writer a takeover, also if it gave up no block.
