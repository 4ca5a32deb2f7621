# The store: one log, buffered writes, derived indexes

All figures are from one 32-core AMD EPYC virtual machine with ext4 (no journal) on a virtual disk.
Other builds ran at the same time (load average 9 to 33), so the ranges are wide.

## Buffered, direct or preallocated writes

[Direct writes](direct-writes.md) later reversed this choice.

The store must carry 48 MB/s now and 400 MB/s later, at 30 syncs a second, and execution reads every
batch back about a second later. A throwaway Java probe wrote groups in 256 KiB calls, synced each,
and then read the file. Three alternating runs:

| Group | Mode | Write and sync, p50 | Write CPU s/GB | Read back |
|---|---|---|---|---|
| 4 KiB | buffered append | 0.35-0.45 ms | 35-56 | 2.3-2.5 GB/s |
| | `O_DIRECT` | 0.24-0.29 ms | 27-29 | 0.4-0.5 GB/s |
| | zero-filled first | 0.12-0.14 ms | 11-13 | 2.2-11 GB/s |
| 1.6 MB (48 MB/s) | buffered append | 2.0 ms | 0.54-0.59 | 9-13 GB/s |
| | `O_DIRECT` | 2.0-2.1 ms | 0.48-0.55 | 0.4-1.6 GB/s |
| | zero-filled first | 1.2-1.3 ms | 0.27-0.34 | 6-12 GB/s |
| 13 MB (400 MB/s) | buffered append | 13-15 ms | 0.38-0.52 | 4.7-9 GB/s |
| | `O_DIRECT` | 9-16 ms | 0.26-0.34 | 0.5-0.8 GB/s |
| | zero-filled first | 9-10 ms | 0.23-0.27 | 6-15 GB/s |

Chosen: buffered appends without preallocation. `O_DIRECT` saves little, and would need a cache of
several seconds of batches plus padding or rewriting of the last block. The zero-filled rows leave out
the filling, which doubles the bytes written; it gains under a millisecond a sync at 48 MB/s, and 300
replicas on one disk cannot each reserve much. Not measured: a file system with a journal, where an
append's sync also commits metadata and preallocation should gain more.

### Wrong guess: that the probe predicted the store

The store's first three runs at 400 MB/s reached only 204-282 MB/s. Three later runs reached 400 with
the same code. They also had a larger heap, but the small heap then gave both 399 and 210 MB/s, and the
difference was system time (4.7 against 11.5 s). A 30 s run with the large heap reached 358 MB/s.

The probe had deleted each small file and reused its pages. A second probe wrote 6.3 GB per run, with a
pause between runs:

| Mode | MB/s | CPU s/GB |
|---|---|---|
| buffered | 839, 316, 326 | 0.43, 2.50, 2.54 |
| buffered, `POSIX_FADV_DONTNEED` 512 MiB behind the end | 982, 990, 876 | 0.52, 0.49, 0.54 |
| `O_DIRECT` | 662, 585, 691 | 0.36, 0.37, 0.36 |

So the cost is in growing the page cache, most likely the host mapping memory on first touch (the guest
has a balloon device). It should end once the cache has filled the guest's memory; that was not
measured. It is at most 0.1 core at 48 MB/s. Dropping old pages is the fix to try for 400 MB/s. It is not
built: it needs a native call, and would send a peer's catch-up reads to the disk after 10 s at 48 MB/s.

## Telling damage from a torn tail

[Damage on every disk at once](damage.md) later replaced the cut, the `must-mark` file and the rule against searching.

A power loss keeps any subset of unsynced writes, so a valid record after a bad one proves nothing.

- Each header carries the position synced when it was written. Alone, this misses the last group
  commit, which holds the newest vote, and a log that has lost its end.
- Searching past a damaged header for the next valid one was rejected: instructions are arbitrary
  bytes, so a client could plant a header and make replicas mark themselves after a power loss.
- A second sync per group commit for a watermark would double the syncs that votes wait for. The
  watermark is written and not synced: an old value is still a lower bound.

The marker cannot be a log record at the moment it is needed, since the log must be cut before anything
is appended. Hence the `must-mark` file. A log without any marker record counts as marked, so an
interrupted `format` is safe too.

## Indexes

An embedded key-value store was ruled out for its footprint in 1,000 JVMs. Heights and Merkle nodes
are arrays. For (stream, sequence), one shared file has a skew-binary list per stream. The usual
construction reads two old entries per append, which would put disk reads on the protocol thread, so
the O(log n) chain of jumps from each head stays in memory.

An index checkpoint takes five syncs. One runs with each group commit, so a vote waits for at most one
more. Appending and indexing, with building the test's blocks, takes 0.02-0.03 core at 6,000 runs a second.

## What the tests found

The model test found one fault: a block of a new epoch at the committed height came back as uncommitted.

Of twelve planted bugs (mostly omitted syncs), nine were caught at first. Two more were caught after
adding tests: a `must-mark` file that is not durable, and later segments that survive a repair. No test
fails without the directory sync at the start of a repair, which needs SIGKILL and then a power loss
within the same few steps.
