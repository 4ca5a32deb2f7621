# Bug 1310: one liar's claim of pruned blocks kept replicas incomplete

Fixed. **Found by** an independent model tester, by reading, and then reproduced in the simulator. It came from the fix of [bug 1160](bug-1160-horizon-of-one-peer.md).

**Symptom.** Two of four replicas had new disks, one peer had pruned, and the fourth claimed block 1 without supplying it. After 60 s the new disks still reported missing blocks.
A restore from one archive has the same shape. Nothing was lost.

**Cause.** While at most `f` peers have pruned that far, `HorizonFetcher` takes a horizon only if no peer claims a skipped block. Nothing tested that claim.

**Fix.** A claim counts for three rounds at one height. Between two rounds, backfill and its sweep ask every peer for the blocks. A quorum must still lack them, and a claimant is no part of it.

| Option | Verdict |
|---|---|
| Ignore claims at once | Rejected on paper: a round that repairs a damaged base follows no request for blocks, so a liar and one new disk could make a replica prune early |

**Test.** `RetentionTest.aFalseClaimOfPrunedBlocksDoesNotBlockTheHorizonOfTheOnlyCompletePeer` failed before the fix. It was not run on real processes.

**Cost.** A correct holder whose blocks fail to arrive for three rounds is treated like one that does not answer, which never blocked a horizon. Not measured.
