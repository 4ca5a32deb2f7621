# Bug 1144: no plan can lower a wrong time

Open. **Found by** a review of [bug 6](bug-06-clock-step.md). After a quorum boots with a time far ahead, transfers with an expiry are `expired` and nothing is pruned until the clocks reach it.

The review argued that a new term may have a lower time, since it revokes every earlier bundle. That fix was examined by reading, and not built:

- A term revokes bundles, not transfers. The SDK and the gateway sign a pending transfer again in the new term, so one that a certificate has shown to be too late could still settle. The ledger would need a set of expiries that stay void, or a term in each expiry.
- Finding a block by time, statements, retention, horizon proofs and the gateway's key table all search or compare on the assumption that time never decreases. Each would need the term too.
- A plan is refused while a quorum is intact, and starts its term only in a stalled log.

Members can still restore backups from before the wrong time and sign a plan, which gives up everything since.

**Test.** `LogTimeTest.aPlanCorrectsAWrongTimeThatAQuorumHasBootedWith`, which is expected to fail.
