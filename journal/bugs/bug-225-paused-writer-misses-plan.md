# Bug 225: a paused writer missed a plan

**How it ended.** The signed term prevents the second payment, and the pause detection is deleted. The late confirmation is a limit of every protocol. See [bundle-revocation.md](../bundle-revocation.md).

**Found by** an independent model tester, who tried to break the fix of bug 175. The writer confirmed a dropped payment, and paid another twice.

**Cause.** A plan of 0.2.0 replicas starts no term, so the writer reads its last record again after an outage. It counted an outage in maintenance rounds, and a paused process runs none.

**First fix.** It also does so if 8 s have passed since its last proof, and decides that after the log has answered.

**That was not enough.** Another tester left a retry waiting in the paused writer's socket. The writer paid it again before any proof, in 5 of 5 runs, also with replicas of this release.

**Fix.** The log refuses the bundles of a writer from before the plan ([bug 170](bug-170-bundle-outlives-plan.md)), which needs no clock. A writer also suspends itself when its monotonic clock, its wall clock or the log's time
has moved by 8 s between two of its steps. It cancels its bundles, and sends, confirms and releases nothing until a proof that started after the pause. That covers receipts of the discarded log that waited in its socket, and replicas of 0.2.0.

A limit on the age of the last proof was rejected by reasoning: a log whose proofs take over 8 s, as with slow disks, would get no payment at all.

**What cannot be fixed.** A pause between the last check and the answer delays a confirmation that was true, as a slow network can. Under replicas of 0.2.0, a pause between the last check and the sending, or one that no clock shows, still leaves bug 170.
A further check would only move the point of the pause: a process cannot check and send in one step, and neither a caller nor a replica of 0.2.0 knows a term by which to refuse the message.
`confirmsNoDroppedPaymentAfterAPauseThatNoClockShows` and `paysNoKeyAgainAfterAPauseThatNoClockShowsWithoutTerms` are expected to fail.

**Tests.** In `WriterOutageTest`: `provesNoOwnershipAfterAPauseThroughAPlanWithoutTerms`, `paysNoKeyAgainAfterAPauseThroughAPlan` and `confirmsNoDroppedPaymentAfterAPauseThroughAPlan`.

**Cost.** After a pause, a step of the clock or a takeover of 8 s, payments wait for one more commit. Below protocol version 3, one more read after 8 s without a proof. If all replicas have lost that record, the writer takes over again, which cost 48 s of 503 in one run.
