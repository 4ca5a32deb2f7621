# Archive and audit

## Where the archive goes

Compared on paper; only the last was built.

| Option | Against |
|---|---|
| A format of its own, with blocks in height order | A second reader for every read path, and positions in commit records would need translating |
| A second store that follows the first | Indexes twice, and its own recovery |
| Move sealed segments unchanged, behind the `Disk` interface | The archive carries dead records, and belongs to one replica's log |

Replay, the scrub, repairs and all reads worked on archived segments without a change.

- **A missing archive must not look like damage.** The store would rebuild, and download terabytes again,
  because a volume was not mounted. Hence the `archive-ID` file, the refusal to start, and never creating
  the configured directory.
- **The id is in the file's name,** so no damaged byte can lose it.
- **The copy is written with direct I/O,** or reading it back would verify the page cache.
- The archive thread cost 0.08 core in a run of 40 s and 0.16 in one of 600 s. It reads each byte three
  times through the page cache. Direct reads were not tried.

## What the audit trusts

- It could have used the store's read-only view, but that keeps every index in memory when there is no
  checkpoint, as in an archive, and would trust the replica's runs. It walks the segments instead, and
  searches forward for the next height, so each span or repair costs one more pass.
- The client's range reads prove the log root, but carry no empty blocks, cuts or dropped bundles, so they
  cannot show that sequencing left nothing out. `ReadBlocks` was added for that.
- **Naming an index.** A record's checksum names only a batch, of up to 10,000 instructions. The audit
  therefore takes a batch that fails its checksum anyway, and the first bad client signature names the bundle.
  Single instructions cannot be told apart, since only each bundle's root is stored.

## Measured

The figures are at the end of this entry.
The first audit of the long run failed, correctly: the data directory had been copied with hard links, so its
`synced` file had moved on to a segment that the copy lacked.

A real cluster of 4 replicas, each with `local_segments = 2`, ordered 2.3 GB of 100 KB instructions at 40 MB/s.
With segment 0 only in the archives, a wiped replica backfilled in 67 s, and audits of it and of a peer over
gRPC gave the same log root. That run had a p99 of 5.4 s, which violated P4 for 454 instructions, at about the
time that the first copies ended, on a machine with a load average near 60. The cause was not found. Three
alternating runs with and without an archive did not repeat it: the p99 of the 10 s windows in which segments
were copied was 304-359 ms with one and 269-323 ms without, and no commit gap exceeded 743 ms.

The long run also showed what runs of 20 s hide: about 10 MB were promoted in each young collection, and a
full collection stopped the replica for 414 ms after five minutes.

## Figures of the first version

One replica on 2 cores of a busy 32-core AMD EPYC virtual machine, at 120,000 instructions/s of 400 B
(49 MB/s) for 600 s after a warm-up of 30 s, with `local_segments = 4` and the archive on the same virtual
disk. One run:

```
tierlog bench ingest --cores 2 --rate 120000 --bundle-instructions 20 --warm-up-s 30 --duration-s 600 --archive-dir DIR
```

| Figure | Value |
|---|---|
| Rate held | 120,000/s |
| Archived | 28 GiB |
| Data directory, from 2 minutes on | 3.1 to 4.1 GiB |
| Live heap after 5 and after 10 minutes | 188 MiB and 188 MiB |
| Resident memory | Rose to 4.3 GiB in 5 minutes, as garbage filled the 4 GiB heap, and then stayed there |
| CPU time of the archive thread | 0.16 core |

The audit of that log, 72.5 million instructions in 29.7 GB, passed
in 213 s with 407 s of user CPU time: 340,000 instructions/s, on a 32-core virtual machine that was
busy with other work.
