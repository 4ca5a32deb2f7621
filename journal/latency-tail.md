# Where the p99 and the CPU go

**Problem.** After [the commit path](commit-path.md) was shortened, eight real replicas still had a p99 of 553 to 565 ms, and used more CPU. Neither was traced.
That p99 came from three labs on a contended host. With a machine to itself, the same path has a p99 of 380 to 385 ms.

Process figures are from `benchmarks/receipt-latency --warm-up-s 30 --duration-s 15`: 8 replicas in 2 committees, 20,000/s and the continental network,
on a 32-vCPU AMD EPYC guest that ran nothing else. Each is one run with seed 1 unless stated. Differences under about 8 ms or 0.04 core are noise.

## The tail

Percentiles of stages do not add up, so `bench stages` now prints each stage's mean among the slowest 2%.

| Stage, ms | `2df30fc`, mean | `f0cfaa75`, mean | Its tail | What the tail holds |
|---|---|---|---|---|
| Linger | 15 | 16 | 19 | Most of the 25 ms |
| To the lane's leader | 22 | 15 | 33 | The distance from the west or overseas |
| Wait for a batch | 13 | 13 | 16 | Part of the 25 ms |
| Lane commit | 117 | 79 | 108 | The slower committee needs 69 ms of propagation. We attribute the rest to two syncs, and to a lost packet or a pause at one of its three nearest members |
| Ordering | 205 | 176 | 210 | A hop of 13 ms, 23 ms on average for a block, and rounds of 60 and 65 ms. Each has 48 ms of network, 5 of sync and 5 of pairings |
| Replies and verification | 18 | 3 | 5 | |
| In all | 386 | 302 | 390 | |

The disk is not the cause: in `/dev/shm` the p99 was 376 ms.

## Each change

| Variant | p50 | p99 | Cores | Kept |
|---|---|---|---|---|
| `2df30fc`, seeds 1 and 2 | 382, 484 | 527, 676 | 0.56, 0.62 | |
| `f0cfaa75`, seeds 1 and 2 | 300, 298 | 385, 380 | 0.84, 0.81 | |
| The append ring allocates ahead, with both changes to pairings below. Not measured apart | 296 | 372 | 0.77 | The ring |
| That, with a tenuring threshold of 1. The longest pause fell from 17 to 11 ms | 293 | 371 | 0.75 | Yes, in labs with large heaps |
| The last row, with a linger of 10 ms | 286 | 358 | 0.82 | Yes, from four cores on |
| ... with a status 8 ms after any change instead | 287 | 363 | 0.78 | No: more messages for a gain near the noise |
| ... with blocks spaced at 95% of even instead of 70% | 291 | 362 | 0.71 | No: the wait for a block did not fall |
| ... with the ahead-of-time cache | 290 | 366 | 0.73 | Already the default of a machine's only replica |

With what was kept, three alternating pairs gave a p99 of 369, 356 and 362 ms against 538, 649 and 486, and 0.80 to 0.85 core against 0.52 to 0.59.

**Built and reverted** by `a09cfafc`. On 120 four-core machines a block took 7.5 ms to build and 7.2 ms to check, mostly for twelve lane certificates, and a receipt waits for two of each.

- `2475a405` lets the leader verify certificates while it waits for votes. We compute a gain of about 10 ms with twelve lanes. It needs four, so no run above used it.
- `ce007f32` verifies a block's `justify` in one batch with its lane certificates. A voter's check fell from 3.0 to 2.3 ms, and the protocol thread from 0.44 to 0.41 core.

Neither changes a rule. With their timing, however, `overloadOfOneLargeCommitteeDeposesNoLeader` (seed 2) and `backlogOfASplitDrainsWithoutALoopOfLeaders` (seed 1) replaced
too many leaders. That was not traced, and it suggests that both tests pass by a thin margin.

## The CPU

| Thread, cores; one sample that is 0.06 above the benchmark's total | `2df30fc` | `f0cfaa75` |
|---|---|---|
| Protocol | 0.29 | 0.44 |
| Syncs | 0.13 | 0.17 |
| Compilers | 0.06 | 0.09 |
| Bulk, verifiers and submissions | 0.13 | 0.15 |
| Execution | 0.01 | 0.03 |

The rise is the price of more blocks. A certificate takes 1.4 ms on this guest, and a replica checks about 180 a second: two for each of 40 batches and three for each of 32 blocks.
On 120 machines at 120,000/s the median replica used 1.26 cores against 1.04, half a minute after the load began. We blamed the compilers for a quarter of a core, [wrongly](replica-cpu.md).

A profile of `bench ingest --cores 3 --rate 120000 --bundle-instructions 28` splits its 0.82 core into Ed25519 21%, BLS 20%, execution 14%, sockets and TLS 9%, hashing 7% and syncs 7%.
The rest of the protocol thread has no item above 2%.

| Not built | Computed gain | Why not |
|---|---|---|
| Each lane certificate is skipped by `quorum - f - 1` voters, so that every quorum still has a correct verifier | 0.04 core, 4 ms | It changes a safety rule: a correct replica could vote for an invalid cut |
| The mark is overwritten in place. A probe took 0.32 ms and 0.08 ms of CPU, against 1.17 and 0.41 for a new file | 0.05 core, 5 ms | A backup that is written over the mark would be trusted |
| Lane validators verify only some commit announcements | 0.01 to 0.02 core | Their view timers depend on each commit |
| Tables for each client's Ed25519 key | Up to 0.08 core | No library that we found has them, and we write no curve arithmetic |

## 300 members

`simulate load --fault none --warm-up-s 4 --duration-s 3`, seed 1, patched to slices of 2 ms, no pauses and the linger of four cores. Each row changes one setting.

| Setting | p50 | Worst second's p99 | Computed cost |
|---|---|---|---|
| Defaults | 349 | 481 | |
| A cut without a quorum of statuses | 342 | 474 | A lane that withholds data delays all |
| Blocks every 20 ms | 342 | 475 | 0.1 core |
| A linger of 40 ms instead of 75 | 344 | 460 | 0.15 core |
| Batches every 30 ms instead of 50 | 326 | 450 | 0.1 core |

Real machines are slower than that. With 120 members, whose linger is 39 ms and whose batches are 32 ms apart, they had a p99 of about 530 ms. We therefore expect 560 to 580 ms
at 300, which **misses 500 ms**. The shorter timers would bring that to about 520 ms, and take the CPU further from its own limit. They stay as they are until they are measured on 300 machines.
