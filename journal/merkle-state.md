# A Merkle key-value state

This is the state of protocol versions 4 and 5. [row-trees.md](row-trees.md) describes its successor.

## Problem

An application's author should write only business rules, so the platform must supply a state with membership, absence and range proofs, rollback and snapshots.
It is on the critical path. With a million accounts, a mix of the new ledger instructions must execute at 400,000/s on one core, digests
included, and a plain transfer should cost no more than in the [specialized ledger](state-digest.md) of release 0.3.0.

## Design

Keys that differ only in their last byte share a page, and the pages are the leaves of a binary Patricia trie.

- A page is kept in the encoding that is hashed. The first write after a summary copies it and its path, so a snapshot is a root pointer, and readers need no lock.
- The trie's shape depends only on its keys. So a rolled-back instruction leaves no trace, and a restored replica needs only the rows. A B-tree's shape depends on its history.
- Keys are not hashed, so pages are in key order. Adjacent pages prove a range or an absence, and the same proof is a snapshot's chunk, which a receiver checks on arrival.
  Chosen keys can make a path at most as long as the key has bits.
- A table has one key length. Otherwise the pages of `ab` and `abc` would interleave, and no stem would be prefix-free.

## Roofline

All figures are from a 32-vCPU AMD EPYC guest (2.6 GHz, SHA-NI, 1 MiB of L2 for each core and one L3 of 32 MiB) that other builds shared, at a load average of 10 to 55.
Equal runs differ by up to 15%. The JDK hashes about 1.35 GB/s, and an inner node in about 130 ns.

At 120,000/s a summary follows 48,000 transfers, or 96,000 updates of a million rows.

- **A leaf for each row** needs one leaf hash and about log2(1,000,000 / 96,000) + 1 = 4.4 inner hashes for an update. That is 1.3 µs of hashing for a
  transfer, before any cache miss, against 0.62 µs for everything in release 0.3.0.
- **Pages of 256** are all dirty, so a summary hashes and copies the whole table: 131 bytes for a transfer at 6 bytes a row, or 97 ns of hashing and 10 for the branches. Reading the batch and recording outcomes
  take about 150 ns, and two overlapped cache misses and the copy perhaps 60. So the bound is about 0.32 µs.
- **The mix** has 2.5 µs. A profile gives 0.25 µs to hashing, so its bound is memory latency and not SHA-256.

## Candidates

`StateBenchmark` makes the same trie into each structure by its choice of keys. It is not a tuned implementation of each. Two runs, with uniform updates; the heap includes about 11 MB of the JVM's own.

| Structure | ns for an update, digests included | Heap for a million rows | Proof of one row |
|---|---|---|---|
| A leaf for each hashed key, as in a sparse Merkle tree | 4,119-4,524 | 244 MB | 700 B |
| A leaf for each key, in key order | 3,939-4,597 | 244 MB | 734 B |
| Pages of 16 | 1,312-1,343 | 32 MB | 688 B |
| Pages of 64 | 311-507 | 21 MB | 908 B |
| **Pages of 256** | 154-229 | 19 MB | 1,992 B |

Not measured: a trie in RocksDB, which adds a native call to each access; and a multiset hash, which proves no row.

## Steps

`ExecutionBenchmark` with a million accounts, in ns of CPU for an instruction. Release 0.3.0 takes 591 to 658 for a plain transfer. A single figure is a single run.

| Step | Plain, uniform | Mix |
|---|---|---|
| Byte arrays for every access, accounts of 10 bytes, an expiry leaf for each reservation | 1,218 | |
| Prefetching for plain transfers | 1,162 | 4,013 |
| `getLong` and `putLong`, accounts of 6 bytes, and expiries grouped by second; not measured apart | 974 | 2,302 |
| A page cache with four probes and Fibonacci hashing | 745-845 | 2,717 |
| Prefetching in three loops | 755-795 | |
| An undo log and event buffers that are reused | 757-835 | 2,386 |
| Prefetching for the other instructions | | 2,188-2,201 |

Removing one thing from the final code, which took 732 to 770 and 1,912 to 2,083 in those series:

| Variant | Result |
|---|---|
| No prefetching | Plain: 887 |
| No events for plain transfers | Plain: 654-762 |
| A page for each reservation, instead of one for 32 ids | Mix: 2,501 |
| A page for 256 ids | Mix: 2,071-2,120 |

What was wrong:

- The byte array interface was expected to cost 150 ns a transfer. With 10,000 accounts, where misses and hashing vanish, it cost 400.
- The first cache was direct-mapped, with consecutive stems in consecutive entries. Once its hash changed, two members' runs of pages overlapped
  as a whole, and a third of the time went to descents and the slow path.
- Three prefetch loops and the reused buffers gained nothing measurable. The buffers save about 80 allocated bytes a transfer.
- An iterative path copy, together with a cheaper way to make each payload's read-only buffer, was slower in three pairs of runs: 782-828 against 729-754. It was dropped.

## Result

[docs/reference/ledger.md](../docs/reference/ledger.md#cost) has the final figures. **The mix meets its goal, and the plain transfer does not.** The two builds ran at the same time, and exchanged CPUs in each of three rounds.

| Plain transfers | Release 0.3.0 | Now | Ratio of medians |
|---|---|---|---|
| 10,000 accounts | 248-254 | 396-440 | 1.71 |
| 1,000,000 accounts | 609-641 | 725-764 | 1.22 |
| 1,000,000 accounts, Zipf payees | 570-621 | 762-768 | 1.28 |
| 10,000,000 accounts | 2,591-2,962 | 3,161-3,468 | 1.20 |

Up to a million accounts, the difference is 0.14 to 0.18 µs, or 2% of a core at 120,000/s. The profile has no single cause: events take about 50 ns, the payload's wrappers about 50, and
four checked accesses with an undo log the rest. The benchmark has four members, so it omits the 300 feed accumulators that a real block updates.

## A second attempt

Storing the events raised a plain transfer at a million accounts to 846 ns, against 567 for release 0.3.0 (one run, with the profiler on). Each row adds to the one before, and the two builds ran side by side on the shared machine.

| Step | Now | Release 0.3.0 | Share of the profile, before and after |
|---|---|---|---|
| An event's index as a difference, in 3 bytes instead of 11; one allocation for a payload instead of four; copied pages linked into the trie in key order | 650-714 | 587-629 | Events 50 to 35 ns; buffers 30 to 15; paths 59 to 46 |
| A page cache that grows with the state; no list of slices for a run | 693-695 | 573-607 | Prefetching 92 to 72; slices 33 to 12 |
| The same code, later | 722-760 | 634-654 | |
| One reused buffer for reading batches. Not kept: it would cross five layers of the store | 681-742 | 634-654 | |
| The final code, at a load average of 60 | 759-772 | 621-641 | |

**The goal is still missed:** the ratio of medians is 1.13 to 1.22 at a million accounts, 1.15 at ten million and 1.68 at 10,000. The steps were not timed apart, and none of this
was repeated on a quiet machine. What remains is the price of a checked, general interface with rollback and events. Hashing a summary on a second thread would take 180 ns from the execution
thread, but would save no CPU.

The number of summaries matters more. With 4,000 transfers in a block instead of 12,000, one costs 1,300 to 1,368 ns at a million accounts, and 6,349 instead of 3,225 at ten million.
Spacing summaries by the state's size would recover that, and delay outcomes.

## A third attempt

A profile with a million accounts and Zipf payees gave 26% to hashing the summary, 16% to the transfer rules, 14% to reading the batch, 9% to prefetching and 8% to linking copied pages.
Each row adds to the one before. The figures are ns of CPU for a transfer, in three runs on one core of the shared machine, at a load average of 9 to 17.

| Step | 1,000,000 accounts | 10,000 accounts |
|---|---|---|
| Release 0.3.0 | 497, 624, 638 | 174, 192, 199 |
| Before | 613, 725, 738 | 289, 334, 366 |
| A value's offset is computed once for an access, and directly in a full page | 604, 618, 719 | 301, 328, 343 |
| A read of one table links only that table's pages | 572, 668, 731 | 304, 311, 325 |
| No prefetching below 128 pages. Reverted: `9eba915a` | 639, 641, 728 | 295, 370, 372 |

No step's gain exceeds the noise. The first two were kept because they do less work. **The goal is still missed.** Six alternating runs of the final code took 641 to 874 ns, against
579 to 648 for release 0.3.0, a ratio of medians of 1.13. With 10,000 accounts it is about 1.6.

The mix took 1,616 to 1,890 ns in four runs, or at least 529,000/s. The example took 1.0 to 2.2 µs with ample balances and 4.1 to 5.4 µs with a quarter of its payments queued, or at least 185,000/s.
Its first round of each run, which includes compilation, took 3.0 to 6.0 and 8.2 to 8.3 µs.

## A fast path and one buffer

The earlier attempts used the JVM's default inlining. A replica runs with less, which makes each layer of the general interface cost more, so these figures use a replica's options.
They are ns of CPU for a transfer. The four builds ran side by side three times, at a load average of up to 290.

| Step | 1,000,000 accounts, Zipf | 10,000 accounts | Allocated bytes, 10,000 accounts |
|---|---|---|---|
| Release 0.3.0 | 728, 731, 952 | 309, 316, 346 | 445 |
| Before | 959, 1,013, 1,069 | 593, 649, 667 | 626 |
| A transfer that certainly settles skips the transaction | 716, 755, 855 | 419, 431, 454 | 494 |
| Batches are also read into one reused buffer | 695, 697, 779 | 314, 377, 379 | 85 |

The profile had no hot spot, so tuning the general path could not halve it. The fast path instead reads three numbers from the batch, and changes two rows and two event buffers. It rejects nothing: at any doubt it
hands the instruction to the rules, and `PlainTransferFastPathTest` compares the two. Its price is that the conditions for settling are stated twice, and that a jar cannot use it.

The second attempt had dropped the buffer for a gain of 30 ns. It gains more once execution itself is cheap, and it removes 400 allocated bytes for each instruction of any application.

At a load average of 35 to 55, the ratio of medians to release 0.3.0 was then **0.96 with a million accounts and 1.04 with 10,000** ([figures](../docs/reference/ledger.md#cost)).
The mix is unchanged: 2,118 to 2,307 ns before and 2,075 to 2,233 after, with default inlining. **With a replica's options it took 2,537 before and 2,657 to 2,977 after, which misses its goal of 2,500** on this busy machine.
The example took 4.9 to 7.7 µs with those options, and up to 8.6 µs in the round that includes compilation.
