# The cost of an instruction on one replica

## The benchmark

Rejected: calling the reader, the store, the sequencer and the executor from a loop. It would leave out
TLS, the relay, certificates and the threads' hand-offs, and would copy the replica's wiring. Also rejected:
a real lab with one pinned replica, since the SDK would need about 20 cores for 1,000,000/s.

So a script with all keys plays 13 peers of one real process. A quorum's BLS keys are summed into one
signer, which makes a certificate cost one signature instead of 200.

**Wrong guess.** The rate stayed at 610,000/s with 1.7 of 4 cores used, and we suspected the disk. It was
the script: its transports shared event loops, and each put the one measured peer on the same loop.

| Step, on 4 cores | Instructions/s | CPU µs each | Of it the sync thread |
|---|---|---|---|
| `1e1bd3f`: buffered writes, 2 bulk threads | 491,522 | 3.58 | 0.79 |
| `9dabbc7`: direct writes, 3 bulk threads, new JVM options | 608,032 and 610,554; a third run failed, cause not captured | 2.82, 2.80 | 0.13 |
| `97b3ad1`: the script has a thread for each peer | 941,888 to 1,331,376 | 2.48 to 2.66 | 0.12 |

The script limited the first two rows, so the third bulk thread's gain was not measured apart. Connections were
then assigned to threads by member id, so one thread could get 6 or 7 of the 12 lanes. They now go by lane, and
no later run was below 1,000,000/s.

## The benchmark stalled

From `5bbd660` on, unpaced runs ended with "the replica did not vote".

**Wrong guess:** that the script ignored tier 2's hubs or the relay's roster. Paced runs worked. Five rounds of one
lane can be unread, which is 16.8 MB, and a production send queue holds 16 MiB. The script dropped a batch, and it
answers no pull. A check of its drop counter (`d1e4fda`) fired in the first run. Its queues now have no bound of their
own, and `ScriptedPeersTest` fills them at the default load with no replica reading.

The roster did break something silently: a replica's receivers were no longer its suppliers, so it relayed to members
that did not listen. The script now plays them, and the result has the relayed bytes. That showed one more thing. At
a paced 1,000,000/s the replica relays 438 B for each instruction, but only 176 to 236 B when it is fed as fast as it
votes. Probably a bulk loop reads more in a turn than the one chunk of 128 KiB that it writes to each peer, until the
send queues drop. Not confirmed, and not changed.

## The heap does not grow

The reported live heap once rose from 163 to 258 MB. Class histograms every 15 s of a run at 1,140,000/s (`a9cf3c6`):

| Second | 15 | 30 | 45 | 60 | 75 | 90 |
|---|---|---|---|---|---|---|
| Histogram total, MB | 194 | 302 | 116 | 242 | 261 | 127 |
| Without filler arrays, MB | 112 | 161 | 116 | 111 | 110 | 127 |
| Objects, thousands | 498 | 509 | 491 | 494 | 497 | 491 |

The serial collector may leave garbage in place as filler arrays, and the histogram counts those. The benchmark now
subtracts them. What remains varies only in `byte[]`, from 94 to 145 MB, with no trend.

## Profile at 120,000/s

Two cores, 6,000 bundles/s, after 50 s, on a busy guest: 0.98 core.

| Part | Share |
|---|---|
| Ed25519 | 31% |
| BLS | 14% |
| SHA-256 of instructions and pages | 11% |
| TLS, sockets and the lab's link handler | about 13% |
| Writes, syncs and reading batches back | about 9% |
| Collection and compilation | 7% |
| Copying balance pages | 3% |

The first three run at their libraries' unit costs, and no Java method takes more than 3%. So the hashing,
the signatures and the ledger were left as they are. What would gain more:

- Fewer bundles. Each costs about 47 µs, so a linger of 100 ms instead of 50 would save 0.14 core.
- Ed25519 with a precomputed table for each member's key, or in batches. The provider offers neither, and
  we do not write primitives.
- Skipping the lane certificates in tier 2. Rejected: a lying leader could then order a branch that the
  lane never commits.
