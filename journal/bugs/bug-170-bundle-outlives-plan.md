# Bug 170: a gateway that ran through a recovery plan paid a key twice

**How it ended.** Under protocol version 4 every bundle signs its term, and gateways run under no earlier version. See [bundle-revocation.md](../bundle-revocation.md).

**Found by** a model developer, who followed a lead about key tables after a plan. On four replicas, a payment was pending when the log stopped. The plan dropped two of the gateway's
takeovers. The caller's retry settled, and four payments later the first attempt settled too.

**Cause.** A fence covers 8,192 sequences from the stream's end. A plan can move that end further back, so the pending bundle lay beyond the fence. The SDK kept
sending it, also after its writer had failed, until the stream reached its sequence.

**Fix.** A writer cancels its bundles when it fails, or after 16 s without a proof of ownership. In the second case it signs nothing, and submits the same bundles again after
the next proof. That proof fails if a plan has dropped any of its records. Cancelling only on a failure would not suffice: a client reads nothing while the log is below its floor,
and meanwhile another gateway can advance the stream. Failing the writer after every outage would cost each member 65,528 fillers.

**The lead itself** did not show in that run, but a tester then found [bug 175](bug-175-equal-sequences-after-plan.md). A writer and a standby that ran through a plan answered 503 or 504 until the log had regrown. They then rebuilt their tables, denied the dropped keys and paid their retries once.

**Tests.** `WriterOutageTest`; `SubmitTest.aCancelledBundleIsNotSentAgain`.

**Cost.** After an outage of over 16 s, a gateway's payments wait for one more commit. The SDK has a new method, `cancelBundles`.

## A bundle that someone else holds

Cancelling revoked no signature. A liar, or a gateway that was paused throughout, could order the bundle once the stream reached its sequence.

**Fix.** A gateway's writer id, so far 0, is the log's term at its takeover. On streams 256 to 511, a bundle of an earlier term is invalid, like one of a revoked key. A plan's boundary belongs to the earlier epoch,
in which a corrupted committee could still certify such bundles, so it orders no batch. When a replica calls such a bundle invalid, the SDK fetches the boundaries, and fails the bundle only if they prove the plan.
The rule needs no protocol version: no released build starts a term, so all released history is in term 0.

| Rejected by reasoning | Why |
|---|---|
| A longer fence after a plan | Each dropped takeover moves a stream by 8,192 sequences, and their number was lost with the blocks |
| Sign the term in every bundle | Every program on a released SDK would stop writing after a plan. Retry tokens do not need it, since an identifier is ordered once |
| Bind a bundle to its predecessor's hash | Every replica would keep a hash for each stream in the certified state, and bundles would change format |

**Tests.** `WriterOutageTest.ordersNoBundleThatALiarHasKeptFromBeforeAPlan`, `RevokedBundleTest` and `BlockRulesTest.theFirstBlockOfATermOrdersNoBatch`.

**Cost.** A gateway of 0.2.0 cannot write after a plan of upgraded replicas. Other clients and their stored retry tokens are unaffected.

**Open under replicas of 0.2.0.** They accept every bundle of a valid key, and no fence can cover it. Only a new client key revokes it there.
`ordersNoBundleThatALiarHasKeptFromBeforeAPlanWithoutTerms` is expected to fail.
