# A state of 100 million rows

## Problem

The log waits for execution, so the state's size limits the main job. With 100 million uniformly used accounts, release 0.5.0 executed 42,000 transfers a second, and 13 million random keys [stalled every replica](bugs/bug-1516-random-keys-fill-the-heap.md).
Each changed balance copied and hashed a [page](merkle-state.md) of 1.5 KB and its binary path, on the execution thread, which also wrote the whole state after each 256 MiB of log.
Outcomes are now certified after nearly every block, so a digest follows 9,600 updates instead of 96,000.

## What the interface needs

| Need | Consequence |
|---|---|
| `listRows`, and proofs of ranges and of absence | Keys stay in order, and are not hashed |
| Rollback; a fast path that must equal the rules; migration | The digest should depend on the rows alone |
| Reads of a certified version that is a few blocks old; a snapshot that is served for a minute | Several versions at once, one of them old, and no lock |
| Chosen keys | A path is bounded by the key's length. No hash table may depend on luck |
| A download from liars | Each chunk has its own proof |
| Feeds | 300 rows of about 500 bytes change in every block |

## Other stores

From QMDB's paper (arXiv 2501.05262) and README, a description of NOMT's design, and the documentation of Aptos's crate. None of them was built or run.

| Store | Idea | Here |
|---|---|---|
| QMDB | Appends every write to a log in twigs of 2,048 entries, and clears the old entry's bit. The bitmaps and the twigs' roots are in memory. Each entry names the next key, which proves absence | One disk read for an access. But the digest depends on the history and on compaction, and a range proof has a path for each row |
| NOMT | A flat store for values, and a binary trie over hashed keys, in disk pages of six levels | No order. 64 bytes of hashes for a row of 7 |
| Jellyfish | Versioned nodes of 16 children in RocksDB, hashed as a binary tree, over hashed keys | The same, and 15 hashes for each changed node |

They minimise disk accesses for states far beyond the memory. 100 million of our rows fit in 1 to 4 GB, so hashes and cache misses count instead.

## Roofline

With N leaves and U updates between two digests, an update has log2(N / U) + 1 levels to itself. For 1.6 million leaves and 9,600 updates that is 8.3 binary levels.
SHA-256 compresses 64 bytes in 55 ns here. A node of 2, 4, 8 or 16 children takes 2, 3, 5 or 9 compressions, or 2, 1.5, 1.67 or 2.25 for each binary level.
A leaf of 64 accounts takes 8. So an update needs 18 compressions or 1.0 µs, and at least 17 cache lines from memory, which take about 0.3 µs if they overlap.
A transfer's limit is thus 2.6 µs of CPU: 0.3 cores at 120,000/s. With blocks for 400,000/s it is 2.3 µs, or 0.9 cores.

## Prototypes

`benchmarks/state-layouts`, at commit "Compare authenticated layouts for 100 million rows". Each is a complete tree that is updated in place and keeps no version, so it is a lower bound.
There are 100 million rows and 25 digests a second, at 240,000 updates or 60,000 inserts a second. The figures are µs of CPU for an operation, in three rounds on a shared Xeon guest (Emerald Rapids, 2.1 GHz, SHA-NI).

| Layout | Accounts | Compressions | Memory | Random keys | Memory |
|---|---|---|---|---|---|
| Binary, leaves of 256 accounts, as in 0.5.0 | 2.89-2.92 | 39.6 | 0.7 GB | | |
| Binary, leaves of 64 accounts or 24 rows | 2.42-2.49 | 22.9 | 0.8 GB | 3.57-3.62 | 2.4 GB |
| **Four children,** the same leaves | 1.63-1.70 | 18.4 | 0.8 GB | 2.45-2.63 | 2.3 GB |
| Four children, leaves of 16 | 1.60-1.65 | 15.4 | 1.0 GB | | |
| Eight children | 1.50-1.53 | 18.7 | 0.8 GB | | |
| Sixteen children | 1.46-1.55 | 21.5 | 0.8 GB | 2.40-2.48 | 2.2 GB |
| A leaf for each row, like NOMT | 3.63-3.73 | 27.9 | 7.1 GB | 4.43-4.50 | 8.5 GB |
| Like Jellyfish, without its store | 7.38-7.43 | 90.5 | 4.1 GB | 8.60-8.80 | 5.5 GB |
| Twigs, like QMDB, with a flat array as the index | 1.43-1.46 | 15.5 | 5.2 GB | 2.37-2.43 | 7.6 GB |
| Four children, with the leaves in RocksDB | 10.5-12.2 | 18.4 | A cache of 4 GB | 13.3-15.9 | The same |

The guess was that twigs would hash far less, since they append. They do not: clearing the old entry's bit is a random update of a tree too.
Eight and sixteen children are a tenth faster in this form, where siblings are adjacent. With copied paths each sibling is a cache miss. A leaf of random keys would also be between a sixteenth full and full,
and a proof 2.5 times as large. With four children a branch is exactly one cache line.

## Design

[docs/internals/state.md](../docs/internals/state.md) describes the result. These were the other choices, on paper unless they have a figure.

- **Copied paths, not an overlay.** A write set that other threads merge into the tree would take the copying off the execution thread. But every read and scan would have to merge several layers.
- **Counted references, not the collector.** A snapshot that is promoted to the old generation would keep a copy of the state until a full collection. A weak reference remains for callers that never release.
- **The latest version that has a replaced node lists it.** Freeing by the oldest version would let one download retain 200 MB a second.
- **A bitmap, not free lists by size.** With random inserts all leaves grow through the sizes together, and would leave each list behind.
- **A branch's hash covers its prefix,** so that a proof of absence needs no neighbouring leaf.
- **No incremental snapshot.** At 120,000 transfers a second, two thirds of the leaves change in 7 s, and every chunk of 1 MiB in one block. A row-level increment is the log in another form.
  So the state is written whole, in the background, when replay would cost as much.
- **The quota needs an owner in each row.** Charging each signer its net growth drifts, because hooks and other members remove rows. Spreading those credits in proportion lets a member's permanent rows be forgiven.

## Steps

`StateBenchmark`, in µs of CPU for a transfer on all threads, with a digest after 4,800 transfers and a replica's compiler options. The machine had a load average of 50 to 100, which about doubles every figure, so each is one noisy run.

| Step | A million accounts | On the execution thread | 100 million |
|---|---|---|---|
| Pages of version 5 | 2.0-2.3 | 2.0-2.3 | 22.7-25.7 |
| Trees, through `MemorySegment` | 5.3-5.6 | 2.3-2.6 | |
| The same with the JVM's default options, for comparison | 2.9-3.0 | 1.1 | |
| One constant segment for all memory | 4.8-6.9 | 2.2-3.2 | |
| Raw addresses | 3.4-3.7 | 1.4-1.6 | 9.4-9.6 |
| Huge pages for the slabs. Not kept | 4.1-4.3 | 1.7 | 12.7-13.9, at a higher load |
| Overlapped misses for siblings and free lines; an access starts where its prefetch ended | 3.1-3.3 | 1.4 | 8.0-9.2 |

A replica compiles without uncommon traps and with five levels of inlining. The checks of `MemorySegment` then become several calls for each access. The commit "Keep the rows of version 6 in trees outside the heap" has that variant.
Raw addresses need `sun.misc.Unsafe`, which a later JDK will remove. `NativeMemory` is the only class to change then.
The last step is within the noise of these runs. A profile is steadier: at a million accounts, SHA-256's share rose from 22% to 28%.

On the same busy machine:

| Case | Result |
|---|---|
| 100 million random keys of 16 bytes with values of 8, and a digest after 2,400 | 3.7 to 6.1 µs elapsed for an insert in each tenth, or at least 165,000/s. 3.35 GB, and 2.26 GB as chunks. The longest collection took 17 ms |
| Creating 100 million accounts: one by one; from lists of 256 rows; from runs of bytes | 33 s; not timed alone; 2.8 s. Version 5 takes 9.3 s |
| Converting 100 million accounts at the activation, with the digest: from lists; from runs | 10.3 s; 3.5 s |
| Encoding and loading 100 million accounts; as many random rows | 2.7 to 5.5 s; 14 s |
| 64 million accounts at 8,000/s, with four replicas and the load on four cores: ready after a kill; after a wiped disk | 21 s, before the first snapshot and with accounts from lists; 28 s |

## A million accounts

`bench ingest --cores 4 --zipf 0` on a quiet 32-core machine (AMD EPYC), in three runs that alternate with release 0.5.0, beside two other such benchmarks.
The trees were those of commit "Document the state of version 6, and add its benchmark", changed to compute a digest after every block of under 50,000 instructions. The release computes one after 4 to 12.

| | Release 0.5.0 | Trees |
|---|---|---|
| Highest rate | 785,000; 626,000; 778,000 | 803,000; 671,000; 725,000 |
| Execution and hashing at that rate, µs | 0.42; 0.61; 0.57 | 0.66; 1.01; 0.80, and under 0.15 of hashing |
| Execution and hashing at 120,000/s, µs | 1.03; 0.97; 1.35 | 2.44; 3.94; 3.73 |
| The whole replica at 120,000/s, cores | 1.04; 1.04; 1.25 | 1.12; 1.63; 1.57 |

**The highest rate is within the release's range, but a small state costs more CPU.** At the highest rate a descent of nine levels replaces one probe of a cache. At 120,000/s most of the difference is the more frequent digests.
In those runs the release took 49,000 to 66,000/s with 100 million accounts, with pauses of 0.9 to 1.3 s.

## At full size

Commit `cc08303f`, on a 32-core AMD EPYC guest, with 9 GB of native memory for each replica. These runs did not alternate with the release, whose figures are above.
In the first, all cases ran at once, and the guest waited 2,340 s for its host's CPUs while it used 7,100 s. The other two ran only the two rates of `bench ingest`, side by side.

| Case | Goal | First run | Second and third |
|---|---|---|---|
| 100 million accounts, 120,000/s offered | 120,000/s | 71,000/s | 120,000/s, on 2.6 and 2.3 cores |
| Execution and hashing at that rate, µs | The limit is 2.6 | 7.3 and 6.7 | 5.2 and 5.6; 4.2 and 4.8 |
| 400,000/s offered | 400,000/s, as an aim | 100,000/s | 222,000/s; 258,000/s, on 2.8 cores |
| The longest collection | 100 ms | 41 ms | 20 ms; 35 ms |
| 64 million accounts at 30,000/s, three times: ready after a kill | 15 s | **43, 16 and 24 s** | |
| After a wiped disk | 45 s | 27, 28 and 30 s | |
| Four random rows for each instruction, at 60,000 instructions/s | 100 million rows at 60,000/s | 19.3 million instructions were saved in 493 s, or 77 million rows at 156,000/s. The backlog grew throughout. 5.3 GiB at most, and pauses of up to 41 ms | |

The run of random rows reached its time limit before the phase with one row for each instruction, so **100 million rows are shown only by `StateBenchmark`.**
The time after a kill misses its goal, and was not traced. It includes the fault command, the JVM's start, loading the state on one thread, and replaying up to 1.2 million transfers with every digest.

## What went wrong

- Creating accounts one by one was three times slower than with pages. `bench ingest` then stopped for good after the replica's 45 s of creation, and does not after a short one. The cause was not traced. The script never sends anything twice.
- Two tables can share an id, if a jar declares one that a ledger of version 3 left behind. The first version would have thrown at the activation.
- `viewValue` first returned a copy, which made a stranger's rejected void of a large reservation costly. `RejectionCostTest` found it.
- With a summary after each block, the states within the lag limit exceeded the budget for uncertified ones. It is now 1.5 GiB.
- Several ranges in flight from one peer gain little in the simulator, where each peer's share of its upload is the limit. Several peers do gain.

## What remains

- A transfer on 100 million accounts costs three to four times its limit. A profile points to cache misses: each copied branch has three siblings elsewhere, and moves between two cores.
- A jar's block is not overlapped with the previous digest, and only keys of 8 bytes are prefetched.
- A download is verified again as a whole on the protocol thread, and loaded by one thread. A replica asks for no snapshot when only its execution lags.
- Replay computes every digest, although a later certified one would cover them.
- A state that execution abandons is freed only by a full collection, which the limit on native memory triggers. Slabs are never returned, and rows of very different sizes can fragment them.
- Rows that a hook adds have no quota, and no metric shows the memory or the quota's use.
- The state must fit in memory. Leaves are immutable once hashed, so cold ones could move to a file.
- No independent model tester has tried power cuts, damaged files, lying sources or the activation on real processes with a large state.
