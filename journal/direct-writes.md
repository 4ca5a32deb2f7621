# Direct writes

All figures are from one 32-core AMD EPYC virtual machine (Linux 7.3, ext4 without a journal, virtual
disk) that other work kept at a load average of 25 to 74. CPU time is that of the writing threads, so
it leaves out the kernel's writeback and reclaim threads. The machine had 100 GiB free, so **reclaim was
never measured**; it can only add to the buffered rows.

## Problem

A profile of one replica put 10% of its CPU time in allocating page cache for appends. The
[first comparison](storage.md) had missed most of that, because its probe reused the pages of small files.

## Options

A throwaway C probe appended and synced at a fixed rate. CPU s/GB and sync p50 / p99 in ms, one run of
3 to 4 s each:

| Mode | 1 x 96 MB/s, 100 syncs/s | 1 x 400, 30 | 100 x 7.3, 20 | 300 x 1, 10 |
|---|---|---|---|---|
| Buffered | 1.54; 3.0 / 6.3 | 0.86; 16 / 20 | 1.81; 2.3 / 9.1 | 5.6; 1.9 / 9.1 |
| Buffered, `POSIX_FADV_DONTNEED` behind the end | 1.75; 2.8 / 37 | 0.91; 16 / 21 | 1.98; 2.6 / 21 | 5.8; 2.0 / 23 |
| Buffered, `RWF_DONTCACHE` | 1.76; 3.6 / 10 | 0.85; 13 / 25 | 2.36; 7.2 / 34 | 7.1; 7.5 / 24 |
| `O_DIRECT` | 0.92; 2.2 / 3.5 | 0.34; 11 / 16 | 1.31; 2.1 / 11 | 4.5; 1.4 / 6.7 |
| `O_DIRECT` from huge pages | 0.64; 1.9 / 25 | 0.34; 9.1 / 17 | 1.62; 2.0 / 8.7 | 7.7; 1.3 / 6.5 |
| `O_DIRECT`, `fallocate` ahead | 0.68; 1.6 / 2.8 | 0.31; 9.5 / 14 | 0.90; 1.1 / 5.8 | 3.6; 1.0 / 7.4 |

- Wrong guess: that dropping old pages was the fix, as the first entry had proposed. It costs more than it saves.
- Wrong guess: that `fallocate` gains 20-30%, as this table suggests. Three alternating repeats gave 0 to
  10% (0.72-0.81 against 0.71-0.78 for one writer, 1.44-1.52 against 1.30-1.33 for 100), the same with
  `FALLOC_FL_KEEP_SIZE`. That does not pay for a native call and a file descriptor outside `FileChannel`.
  A file system with a journal was not measured.

## Design

Execution reads every batch back within a second, and the page cache no longer has it. Keeping the batches
on the heap would copy tens of megabytes in each young collection. A direct write needs an aligned native
buffer anyway, so that buffer is a ring, and reads copy from it without a system call.

The last block is written again with each group, padded with zeros, so records need no alignment and the
format is unchanged. The lab's power cut had recorded the file's size at each sync; it now records the end
of the appends, or unsynced bytes in the padding would survive.

## Result

[The table below](#the-store-alone) has the store's own figures: 20-35% less CPU time,
except against one buffered run at 100 stores that met a quiet moment. Sync p99 improves at 400 MB/s and at
300 stores, and is within the noise elsewhere. In a real replica at 120,000 instructions/s on 2 cores
(`bench ingest`, three alternating runs of 10 s), microseconds per instruction:

| Thread | Buffered | Direct |
|---|---|---|
| Sync | 0.58, 0.69, 0.74 | 0.48, 0.30, 0.55 |
| Execution | 0.86, 1.07, 1.04 | 0.92, 0.63, 0.99 |

That is about 0.03 core of the 1.0 to 1.7 that the replica used: smaller than the profile at 400 MB/s
suggested. Direct is the default, since it is cheaper and keeps 48 MB/s out of an 8 GiB machine's page
cache. The cost is that a peer or client more than about five seconds behind is served from the disk,
which was not timed. Buffered writes remain behind `tierlog.storage.bufferedWrites`.

## The size of the ring

On overloaded four-core VMs at 110 MB/s, batches had left the ring of 256 MiB before they were executed. Reading them back took 12%
of six replicas' CPU time, against 1% for copies from the ring. A heap of 4 GiB now has 512 MiB; that size was not measured apart.
A larger ring would slow the first seconds after a start, because the sync thread touches each of its pages first.

## The store alone

Each store has one thread, which builds and appends 8 batches for each sync and a block for every
third, and reads every batch back half a second later. The CPU time is that thread's, in a JVM that has
run for 2 s. The machine was a 32-core AMD EPYC virtual machine, saturated by other work (load average
30 to 74), with ext4 without a journal on a virtual disk. Ranges are of three alternating runs of 4 to 5 s.

| Stores x MB/s x syncs/s | CPU s/GB, direct | Buffered | Sync p50 and p99 in ms, direct | Buffered |
|---|---|---|---|---|
| 1 x 48 x 30 | 4.2-5.6 | 5.8-7.0 | 4.5; 16-29 | 4.4-5.3; 12-27 |
| 1 x 96 x 100 | 3.0-3.3 | 3.8-4.3 | 3.0-3.1; 12-41 | 3.6-3.9; 11-41 |
| 1 x 400 x 30 | 1.1-1.3 | 1.7-1.8 | 15-22; 26-58 | 21; 58-69 |
| 100 x 7.3 x 20 | 2.5-2.7 | 2.1-4.0 | 9-12; 61-83 | 1.7-16; 22-102 |
| 300 x 1 x 10 | 7.2-8.0 | 10.4-10.5 | 2.6-5.4; 57-81 | 4.2-5.6; 78-98 |
