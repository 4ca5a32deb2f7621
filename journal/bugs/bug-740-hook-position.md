# Bug 740: a hook's event could precede its block's payments

The runtime counted the instructions that it had executed, to give the events of a hook their position in the log. A later change made execution skip a gateway's records for another application, so
the count fell short. A batch that ended in an expiry could then claim to end before one of its own payments, and a feed that resumed at that payment would have skipped it with a valid proof.

It was found by reading the two changes together, and never released. `beginBlock` now receives the block's end index from its checkpoint, and nothing counts.

Test: `LedgerEventsTest`.
