# Why a replica uses more CPU than in 0.3.0

**Problem.** At 120,000/s on 120 machines, a replica used 1.26 cores against 1.04 for `2df30fc`. The target was no rise, with the latency of
[the shorter commit path](commit-path.md). **It is missed.** This entry says where the CPU goes, and what did not help.

## A wrong guess: the compilers

We had read a profile of one of those replicas as showing 0.25 core of compilation after 26 s of load. But Flight Recorder's first sample of a thread's CPU load is the mean over
that thread's life. In the same recording, the compilers' total time grew from 12.7 to 13.3 s in nine seconds, which is **0.06 core**.

We noticed that only while comparing JVM options. One lab had 24 replicas in 6 committees at 15,000/s, on a 32-vCPU AMD EPYC guest with a busy host, and gave each variant to three replicas.
Values are the median CPU ms per second, of the compilers plus the other threads, in two runs of `7c37b4c6`. A third run was void, because its load did not start.

| Variant | Seconds 26 to 38 | Seconds 70 to 85 |
|---|---|---|
| `2df30fc`, in a lab of its own, one run | 130 + 588 | 43 + 587 |
| Defaults | 78 + 674, 69 + 641 | 44 + 721, 30 + 541 |
| With uncommon traps | 77 + 657, 74 + 639 | 52 + 699, 51 + 547 |
| No loop optimisations or escape analysis | 71 + 682, 69 + 660 | 36 + 716, 20 + 555 |
| Still less inlining | 49 + 709, 50 + 670 | 30 + 737, 23 + 578 |
| No replay of the cached profiles | 143 + 684, 126 + 652 | 54 + 689, 49 + 547 |
| A fifth of the compile thresholds | 105 + 656, 109 + 622 | 54 + 697, 49 + 538 |
| No branch or type profiles | 179 + 695, 152 + 673 | 66 + 699, 55 + 564 |
| C1 only | 2 + 774, 3 + 750 | 1 + 824, 1 + 669 |

No variant gains more than 3% in sum, which is within the noise, so the options stay.

## The cause: more blocks

The replicas' metrics show the same rate of batches and bundles in both builds, but 23 blocks a second instead of 10. Votes, replies and statuses rose with them.
We counted a replica's BLS checks in a simulation of those 120 members, and priced them with the unit costs of this guest:

| Check | Each second | Cores |
|---|---|---|
| A block's lane certificates, 8.7 in one batch | 23 | 0.08 |
| The certificates of the replica's own lane, also as its leader or collector | 54 | 0.05 |
| Tier 2's certificate inside a block | 19 | 0.02 |
| Tier 2's certificate from a collector | 17 | 0.02 |

Besides those checks, a block costs each replica its signatures, a sync with a write of the mark, about ten messages, and a commit record with its indexes and events. We estimate 7 ms in all.
Thirteen more blocks and their further lane certificates then explain about 0.12 of the 0.22 core. The rest was not attributed. `bench ingest` at that load has no other large item:

| Part | Share of 0.94 core |
|---|---|
| Ed25519 | 17% |
| BLS | 16% |
| Compilers, without the cache | 13% |
| The protocol thread's Java code, in which no method has more than 0.3% | 10% |
| Execution | 10% |
| TLS and sockets | 8% |
| SHA-256 of instructions | 7% |
| Syncs; the mark is 3% | 7% |

## Options

| Option | Result | Kept |
|---|---|---|
| Both pairings of a check in one Miller loop | 839 and 884 µs against 1,048 and 876 µs, so no clear gain | No |
| Caching a vote's hash to the curve for its certificate | At most 50 of 880 µs | Not built |
| Restoring [the two changes to pairing batches](latency-tail.md#each-change) | We compute 0.014 core and 10 ms. Five of 578 simulator tests failed with their timing, and the failures were not traced | No |
| Fewer system calls for the mark | At most a fifth of the mark's time, 0.01 core, in code that prevents conflicting votes | Not built |
| One block in flight instead of two | Computed: the 0.12 core, for 22 ms more on average and 45 ms at p99 | No: the latency targets are missed too |
| Batch verification of Ed25519 | About 0.1 core, but [no library has it](bundle-signatures.md) | Not built |

## Why the rounds doubled at 400,000/s

The machines ran short of CPU. With their network tunnels they were 78% busy, although the replica itself used only 1.7 of the four cores. These are the means of the 120 machines, in fifths by their load:

| Busy cores, including those that the host withheld | Wait for the protocol thread, ms | Check of a block, ms | Sync of the log, ms | Round trip to peers, ms |
|---|---|---|---|---|
| 2.0, the middle fifth at 120,000/s | 0.6 | 6 | 5 | 39 |
| 2.7 | 1.5 | 11 | 10 | 59 |
| 3.0 | 2.6 | 16 | 15 | 59 |
| 3.1 | 3.1 | 17 | 15 | 61 |
| 3.3 | 4.5 | 23 | 18 | 74 |
| 3.5 | 6.8 | 56 | 25 | 100 |

A block's check does about the same work at both rates, so its rise is time spent waiting. The waits for both protocol threads explain only 5 of the 20 ms that a round trip gained, and we attribute the rest
to the tunnels. On 40 machines the mean wait exceeded 4 ms, at which a replica stops sending copies of its votes to collectors. Tier 2 fell to 12 blocks a second, so the wait for a block doubled too. The generators' lag of 0.35 s at p99 came on top.
