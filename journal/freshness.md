# Freshness, absence and tokens before the send

## Problem

A new client took its floor from three replicas. With ten replicas, one cut off and two crashed, the searches that replaced the
crashed ones could end at the lagging one, and `read` returned an old balance. An empty `lookUp`, a stream's end, the configuration
that `governance` showed, and `status` rested on a few replicas' word in the same way.

## Options

| Option | Verdict |
|---|---|
| Compare the block's timestamp with the clock | Safety would depend on clocks, and a lag below the tolerated drift passes |
| The highest certificate of `f + 1` replicas | 100 TLS handshakes for each command at 300 members, and wrong once `f` lie and one more lags |
| The highest lock of a quorum | Right, but 200 handshakes, and all-to-all when every gateway restarts |
| Order an empty instruction | Right, but a reader would need a stream, and every read would add an index for ever |
| **A nonce in a committed block** | One call and one commit. Chosen |

Blocks already carried recovery nonces, with one slot for each replica at the leader and a watch against censorship. A recovered
replica's slot is free, so the Merkle root of its clients' nonces goes there. No peer message or stored format changed.

A fresh certificate was not enough: a liar can show it and still deny an identifier. The state digest already covered every stream's
counter, which gives a proof of absence of 32 bytes for each member. The three-replica cross-check is gone. Nor does every certified block
prove freshness: a boundary's descendants repeat its checkpoint after the next epoch may have begun, so the client refuses those.

The price is that no new client starts without a quorum. `status` and `governance` must, so they ask more than `f` members instead.

## Tokens before the send

The documented recipe stored the token after `submit`, and settled 656 of 650 payments over 14 kills. Holding a whole bundle until its
tokens are stored would deadlock a caller that prepares two payments and waits for the first, so instructions wait in a queue for
each stream and enter a bundle when released. Threads store tokens out of order, so a crash leaves gaps, which `retryAll` fills.

The first version of the crash test passed with a client that sent at once: closing the client always lost what was in flight.
It now also crashes late, and fails with that bug planted.

## Measurements

One run each on loopback, on a 32-core machine that other builds and clusters kept saturated, so times are noisy.

| Case | Result |
|---|---|
| Ten replicas as above, 18 reads | None stale |
| 650 payments from four threads, 16 SIGKILLs, four replicas | 650 settled, and 9 empty instructions in gaps |
| `refreshFloor` on an idle log, four replicas, 40 calls | 40 to 166 ms, median 76 |
| One member with 200 calls in flight over all four replicas | 986 proofs/s from 20.4 blocks/s, which is the limit that the block interval sets |

The cost at 300 members is bounded by construction, and was not measured.
