# Bug 189: a replica did not prove the time of intact blocks below a hole

**Found by** an independent model tester, on four real replicas. `FindBlock` got `UNAVAILABLE` from a replica that had replayed those blocks.

**Cause.** Replay stores one certificate, at the end of a chain, and the search for it failed at the hole.

**Fix.** The proof then uses a certificate that a later intact block carries. The last blocks below the hole may have none, and stay unavailable on that
replica; clients ask another. No other approach was tried.

**Test.** `BlockCopyTest.provesABlockBelowAHoleByTheCertificateThatALaterOneCarries`.

**Cost.** None.

**Still open.** The sweep asks only for missing blocks, so it never fetches a certificate for an intact one, even from a peer that can prove the block.
`LostBlockTest.provesTheLastReplayedBlockBelowALostOneIfAPeerDoes` shows it, and is expected to fail.
