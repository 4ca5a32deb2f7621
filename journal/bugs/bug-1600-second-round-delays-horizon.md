# Bug 1600: a second round of useless requests delayed a pruned replica's backfill

**Found by** running the simulation tests at the latest protocol version instead of version 4. `RetentionTest.twoReplicasBelowTheHorizonOfTheOnlyPeerBecomeComplete` missed its 12 s.
The version only changed the schedule: 4 of 12 seeds missed that limit.

**Cause.** Before it asked for the peers' horizon, backfill asked every peer twice for blocks that they had said they lack. A dead peer cost a timeout in each round. Meanwhile the only complete peer
pruned further, so the rounds were needed again.

**Fix.** One round. The sweep that follows asks every peer again anyway.

| Twelve seeds, simulated | Time until both replicas are complete |
|---|---|
| Two rounds | 6.2 to 15.2 s |
| One round | 4.6 to 7.7 s |

**A side effect.** In two cases of `DamagedSourceTest`, one of three voters then finished its backfill 30 s after the others, and so after their source had exited. It copied the rest from them, and nothing was lost.
The test had required all three at the exit, although a source waits only for more than `f`. It now requires those at the exit, and all within 30 s without the source.
