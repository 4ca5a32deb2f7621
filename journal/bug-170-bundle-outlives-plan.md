# Bug 170: a gateway that ran through a recovery plan paid a key twice

**Found by** a model developer, who followed a lead about key tables after a plan. On four replicas, a payment was pending when the log stopped. The plan dropped two of the gateway's
takeovers. The caller's retry settled, and four payments later the first attempt settled too.

**Cause.** A fence covers 8,192 sequences from the stream's end. A plan can move that end further back, so the pending bundle lay beyond the fence. The SDK kept
sending it, also after its writer had failed, until the stream reached its sequence.

**Fix.** A writer cancels its bundles when it fails, or after 16 s without a proof of ownership. In the second case it signs nothing, and submits the same bundles again after
the next proof. That proof fails if a plan has dropped any of its records. Cancelling only on a failure would not suffice: a client reads nothing while the log is below its floor,
and meanwhile another gateway can advance the stream. Failing the writer after every outage would cost each member 65,528 fillers.

**The lead itself** did not show in that run, but a tester then found [bug 175](bug-175-equal-sequences-after-plan.md). A writer and a standby that ran through a plan answered 503 or 504 until the log had regrown. They then rebuilt their tables, denied the dropped keys and paid their retries once.

**Open.** A plan revokes no signature. A lying replica that has kept such a bundle can order it when the stream reaches its sequence, and so can a gateway that was paused throughout,
within 16 s of resuming. No fence can cover it, because the highest signed sequence was lost with the blocks. Only a new client key voids it.

**Tests.** `WriterOutageTest`, whose `ordersNoBundleThatALiarHasKeptFromBeforeAPlan` is expected to fail; `SubmitTest.aCancelledBundleIsNotSentAgain`.

**Cost.** After an outage of over 16 s, a gateway's payments wait for one more commit. The SDK has a new method, `cancelBundles`.
