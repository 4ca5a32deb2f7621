# Bug 640: a leader that trickled chunks could censor

**Found by** an independent model tester. **Fixed.**

The engine sent no timeout vote while a body was arriving. Each first chunk counted as that for a timeout, twice for each ordered batch. A leader that kept committing
other members' bundles thus never met its inclusion deadline, nor the deadline for a recovery nonce.

Arriving chunks now excuse only a late commit. A correct leader's batch can still be queued behind its chunks on a slow link, so the deadline deducts the time of
the bytes that have arrived, for two bundles of the maximum size at most.

**Test.** `StarvingLeaderTest.chunksDoNotLetALeaderCensor`: the censored member waits 1.5 to 1.8 s. A liar that delivers 2 MiB gains 2.1 s more.
