# Bug 189: a replica did not prove the time of intact blocks below a hole

**Found by** an independent model tester, on four real replicas. `FindBlock` got `UNAVAILABLE` from a replica that had replayed those blocks.

**Cause.** Replay stores one certificate, at the end of a chain, and the search for it failed at the hole.

**Fix.** The proof then uses a certificate that a later intact block carries. The last blocks below the hole may have none, so the sweep
asks each peer for theirs, highest first, with the existing `BlocksRequest`. `CertificateCopy` verifies one and appends the commit record again with it.
A proof that fails on cached blocks is repeated on the store's.

**Tests.** `BlockCopyTest.provesABlockBelowAHoleByTheCertificateThatALaterOneCarries`, and `LostBlockTest.provesTheLastReplayedBlockBelowALostOneIfAPeerDoes`,
which includes a stale cache, a restart and a rebuild.

**Cost.** A few more reads for each missing range in a pass of the sweep, and one more commit record. No format changes.
