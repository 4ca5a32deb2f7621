# A budget for each peer and member

Unless a result names a dedicated machine, it is a single run on 32 cores with a load average of 30 to 200 from other work.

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
every replica then verifies it.

**Lane leaders limit small bundles too,** because a member can modify its own replica. Three members that passed
2,000 bundles a second each straight to their replicas had 6,000 a second ordered, and now have 490 (8 real replicas, a linger of 100 ms).

| Option | Verdict, by reasoning |
|---|---|
| The entry's limit in each lane | Twelve lanes multiply it to about the rate of the original flood |
| A twelfth of it in each lane | Faults can move all of a correct member's streams to one lane |
| One limit on what all lanes order, without duplicates | The member sends the same bundles to every lane |
| The same, with duplicates | A lying leader repeats a correct member's bundles, and locks it out |
| The same, but a member above it keeps one client's rate in each lane | Chosen. Validators check the leader against twice that |

**A wasteful peer's role is checked before its batch.** Under two flooders, the verifier of a correct replica took 32% of the
process's CPU time, mostly for batches that the lane then dropped. It now takes 4 to 5%. The check is not applied to all peers, because the
reader runs ahead of the protocol thread, and would drop the batch that follows each new roster.

**A committee member relays only what the leader has named.** A signature on each batch would name its author, but costs every
replica a verification per batch, and fetched batches come from the store without one. Nearly all relays are in the
committee, and get the header from the leader anyway. A lying leader's own waste is forgiven when its view has ended.

**A leader that misbehaves anywhere is replaced.** On 120 machines, each late peak of a flood preceded the fall of a lying lane leader by one or two
seconds. We had blamed CPU time, but correct replicas used 1.9 of four cores. An engine ignores a member after its first invalid
certificate, and did not complain. So the lane ran on until enough validators had each drawn one, and then stalled for a
timeout. Validators now complain while the leader still commits. Alone, that took the worst second of two simulated
floods of 60 members from 2.5 and 1.9 s to 1.4 and 1.3 s. We did not let a replica ignore such a member in
every role: each quorum would then need all correct votes, and a repaired member would count as failed.

## False overload notices

`falsify_overload:even` makes every lane leader send notices and trickle. No stream leaves while half of the lanes claim a queue, and no leader
was ever replaced. `ThroughputWatch` now holds a leader with a queue to the lane's earlier load. It accumulates the
deficit, because a threshold on the rate would let a leader just above it build an unlimited backlog.
In four runs at two and five times the capacity (40 members) it changed no figure.

The worst second's p99 of `simulate load --members 60 --committees 6 --load-mb-s 24`, seeds 1 to 3, on `20bbab6`:

| Lie | `even` | `packed` |
|---|---|---|
| `delay_to_deadlines` | 1.7, 1.7, 1.7 s | 1.1, 1.1, 1.1 s |
| `claim_hubs` | 1.8, 1.7, 1.7 s | 1.1, 0.9, 1.0 s |
| `falsify_overload`, before the watch (seed 1, an earlier commit) | 13.3 s, ended only by the fault's end | 1.1 s |
| `falsify_overload` | 3.8 (two liars in a row in each lane), 1.9, 2.5 s | 1.1, 1.1, 1.1 s |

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

**On a dedicated 32-core machine,** with 28 replicas, 8 liars and seeds 1 to 3. The figures are of the correct members during the flood.

| Commit, load, flood | p99, s | Worst second, s | Worst second from 10 s on, s |
|---|---|---|---|
| `f474319`, 500/s, 30 s | 1.48, 1.51, 1.56 | 2.0, 2.3, 2.2 | 2.0, 1.9, 1.0 |
| `f474319`, 10,000/s, 30 s | 1.82, 1.42, 1.78 | 2.6, 1.9, 2.4 | 2.6, 1.9, 2.2 |
| `5466364`, 10,000/s, 40 s | 2.09, 1.53, 2.63 | 2.8, 2.5, 3.2 | 1.9, 2.4, 1.0 |
| `bd778c0`, alternating with the row above | 1.30, 1.51, 1.21 | 1.7, 2.5, 1.7 | 1.1, 1.1, 1.1 |

The last row has the changes above, and unrelated ones. The host took up to 15% of the CPU time in the last two rows.
The 7.3 s was the machine's: 28 cold replicas take about 16 cores there. A liar uses only about 15% more than a correct replica.

**The hour again, on `bd778c0`:** 8 replicas, 2 liars, 100/s, epochs of 60 s, shared cores. No replica stopped, and `check history` passed. The correct
members' p99 was 1.28 s, and their worst second 4.8 s. A correct replica's live heap stayed at 19 to 28 MiB, its resident memory below 390 MiB, and
its disk grew steadily to 390 MiB. `bench` counted 177 changes away from a correct leader. In the two minutes that we compared, the replicas' logs
had only one of them, probably because `bench` also samples liars that lag. The true total was not counted.

## The known attacks, before and after

Each ran against 4 to 8 real replicas in one JVM, once on each version. The tests use later interfaces, and did not run on `95965c7`.

| Attack | `95965c7` | `bef9a65` | Test |
|---|---|---|---|
| Five large blocks, and a request for them | All correct replicas stop | The leader is replaced | `OversizedBlocksTest` |
| Large junk batches for 60 s | 2,804 MiB on disk | 54 MiB | `SourceQuotasTest` |
| Empty junk batches for 60 s | 168,090 kept in memory | 5,494 | `SourceQuotasTest` |
| 2,000 old certificates a second | 190 blocks in 60 s | 1,081 | `FollowerTest` |
| A batch of 43,240 bundles | 1.9 to 3.2 s to verify | Rejected | `MessageReaderTest` |
| Bundles that fill gaps | 769 MB held | 100 MB | `EntryReplicaTest` |
| Two members park bundles behind gaps | Another's failover is refused | Accepted | `EntryReplicaTest` |
| 4,096 idle connections | A new one is closed | Kept | `ClientListenerTest` |
| 6,000 tiny bundles a second | All are ordered | 490 a second | `FaultyPeerTest`, `BundleRateLimitTest` |

## Open

- Nothing proves that a leader's load is real. One that fills its batches with its coalition's bundles meets the watch, and so does one
  that slows down over a minute, as the remembered load decays. Neither liar has been built.
- In a suspended committee, one member supplies three others without a header. They still charge it for a lying relay's batches.
- The limit on small bundles is for each member, so a coalition multiplies it.
