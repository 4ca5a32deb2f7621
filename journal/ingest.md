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

The script limited the first two rows, so the third bulk thread's gain was not measured apart. Next: assign
bulk connections to threads by load. By member id, one thread can get 6 or 7 of the 12 lanes, which would
explain both the spread and the idle cores.

The live heap rose from 163 to 258 MB over 66 million instructions. We have not found out whether that is a
bounded buffer or growth with the log; a class histogram at both ends would tell.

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
