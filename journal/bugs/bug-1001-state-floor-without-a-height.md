# Bug 1001: reads went backwards while a replica was cut off

**Found by** an independent model tester. A released reservation was read as pending again by the SDK, a gateway and `read`, from a correct replica that was cut off, and from a liar.

**Cause.** The floor was a log size, but a block without instructions can change the state. Bug 490 had added special cases for joining and for upgrades, and left expiries and hooks open.

**Fix.** The client also keeps the height of the latest block that any answer has shown. `ReplicaQueries.readState`, the one path of all state reads, sends it as `min_height` and checks it, and so does a probe.
The special cases are gone: every state read needs at least the latest known boundary. A read takes its floor after it has renewed the lease.

| Choice | Reason |
|---|---|
| An answer from the state raises the height to that state, not to its checkpoint | Each poll would otherwise wait for a later state |
| The height belongs to a term | A plan reuses heights. One that gives up only empty blocks must not stall clients |
| A state below the height counts as unavailable, not as a lie | Replicas of 0.4.0 ignore the field, and would all be avoided for ten minutes |

**Tests.** `StateFloorTest` (10 of its 11 cases failed before the fix) and `StateReadsTest`. The tester's script held with and without the liar. The tester's second script, for a joining member, was not available; `ChangedConfigurationTest` covers that case.

**Cost.** On an idle log, a state read after `connect` or `refreshFloor` waits until the nonce's block is executed and certified: up to seven idle blocks by the design, not measured. That includes a gateway's balances. Two requests have a new field.

**A bug in the fix.** An independent model tester found that a client with an open follower read no state from replicas of 0.4.0 on an idle log. Each attempt took the floor anew, the follower raised it with every
empty block, and those replicas do not wait for `min_height`. A read now keeps the height of its first attempt (`StateFloorTest.aReadNeedsNoBlockThatTheClientHasSeenOnlyAfterItsStart`).
