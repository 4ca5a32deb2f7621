# A budget for each peer and member

All measurements are single runs on a 32-core machine with a load average of 50 to 200 from other work.

## Problem

0.2 MB/s of old certificates from one peer saturated a protocol thread. A full verifier queue blocked an event loop
that also carried the own lane and gRPC. A duplicate batch cost all its hashes and signatures, and 4,096 idle sockets
locked out every client. Checks for each message type close the known cases; the transport has to bound the unknown ones.

## Decisions

**CPU time is measured, not estimated.** A table of costs by type would miss exactly the case that nobody foresaw.
Elapsed time would charge honest peers for preemption on a packed machine. Each task therefore reads the thread's CPU
clock twice. Work that a message defers to `poll`, and reads of history, are not charged to its sender.

**The lightest party goes first, and a limit comes second.** We began with a token bucket alone. A limit that an honest
supplier never reaches is half a core, and nine liars at half a core each saturate any thread. The order of service is
what protects honest peers. The limit remains so that a peer cannot keep a core busy, and it gives the penalty for
misbehaviour its effect. It is not a guarantee: 99 liars that each stay just below an honest leader's use, without
any provable misbehaviour, still go ahead of that leader.

The protocol thread and the verifiers took 3.0 µs per instruction in `bench ingest` at 120,000/s, polls included. That
extrapolates to 1.5 cores at 500,000/s, and the limit is four times a lane's part of it. Our first value was half as
much, from a guess of 1 µs.

**Frames wait undecoded, and only memory stops a link from reading.** A peer in debt is simply not served, its inbox
fills, and TCP slows it. So there is one rule for pausing, and what waits is counted at its true size.

**The replica tells the reader which batches it has.** Both alternatives were rejected by reasoning. A reader that
remembers what it has verified lets a liar send a batch first, from a role in which the replica drops it, and so
suppress the honest copy. A cache of verified bodies would keep about 100 MB alive.

**Small bundles have a price at the entry replica.** Three members each offered 2,000 one-instruction bundles a
second to 8 replicas on two cores, beside 130 instructions/s from others.

| Design | Others' p99 before | During | Cores per replica |
|---|---|---|---|
| Fair submit thread by measured CPU; lanes that charge 4 KiB per bundle | 0.85 s | 14.6 s | 0.25 (saturated) |
| Also 8 small bundles per linger and member | 0.99 s | 0.91 s | 0.13 |

**Wrong guess:** we expected fair queues to be enough. They admit the flood for as long as any capacity is free, and
every replica then verifies it. A member that also modifies its own replica avoids the price, and is limited only by
its share of each lane.

## The flooding liar

`flood` builds messages by reflection from the sealed types, with real values that it has seen as raw material. Its
first version drew each field independently, and its largest `BlockResponse` had 51 KB. It now grows one list at a time
and keeps each step that is still well-formed, which reaches 4 MB.

We removed three checks in turn, and ran eight seeds of 10 s on each. Without the check of a message's lane all eight
stopped a replica, and without that of a status's length one did. Without that of a broadcast's leader none did.
The only unplanted crash was in the lab's tracer, which expected a bundle in a message that the reader had left
unverified. Only real processes showed it.

## Results of the flood

`flood third:even` on the continental network, with real processes unless a row says otherwise. No replica stopped,
and every instruction was saved.

| Run | p99 before | p99 | Worst second | Note |
|---|---|---|---|---|
| 8 replicas, 2 liars, 100/s, one hour, epochs of 60 s, four shared cores, `718102b` | 0.88 s | 1.98 s | 7.8 s | `check history` passed. Live heap 35 to 40 MB after 58 minutes; at most 339 MiB on each disk |
| 28 replicas, 8 liars, 500/s, 60 s, eight shared cores, `fdd90c6` | 0.84 s | **7.3 s** | 8.5 s | P4 failed. Replicas and liars took 7.1 of the cores, so this does not predict separate machines |
| Simulator, 28 members, 60 s, three seeds, the worst client | | 1.9 to 2.3 s | | In the seed that we traced, only the first seconds exceeded 2 s, while the lying leaders were replaced |
| Simulator, 4 to 16 members, every placement, 100 seeds of 20 s, the worst client | | Median 1.9 s, at most 3.2 s | | No invariant broke |

In the hour, the logs show about 60 changes away from an honest lane leader. We did not separate the flood's part in
that from the machine's load. Four simulated runs of 120 s at that size had at most one change for each engine.
