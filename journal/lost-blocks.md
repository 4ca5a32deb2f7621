# Files that change under a replica, and the same damage everywhere

## Problem

A replica kept voting after its open segment was deleted: writes and syncs of an unlinked file succeed. And one
damaged batch on every replica halted the cluster, because opening rebuilt the indexes, stopped at the hole and
discarded the execution snapshot above it. On release 0.1.0, four replicas with the same changed byte stayed at
`recovering in tier 2 at height 0`.

## Options for damage

Compared on paper; only the last was built.

| Option | Against |
|---|---|
| Turn the replica's own execution snapshot into a new span | The log goes on, but everything from the hole to the snapshot is unreadable, and one bad byte still replays the whole log |
| Overwrite records in place, as was done for batches | Commit records differ between replicas, and an S3 object cannot be changed |
| Keep the indexes, mark the blocks lost, and let backfill append them again | A block can have a second position, which needs one more index file |

That removed the in-place repair and its fetcher. Positions are in a file and only their runs in the heap, since one
segment of an idle log has over half a million blocks.

Two smaller changes make it hold across restarts: an index checkpoint follows each snapshot, so that opening does not
replay over the hole, and a clean stop stores the certified state. After a crash of all replicas, a batch above the last
snapshot that all have lost still stops the cluster.

## A replay that stalls

A replica asked for a snapshot only if it knew of 30 s worth of missing blocks. One that was restoring its own detached blocks knew of
no others, and one that the quorum needed could never fall that far behind. Both waited for ever at a block that nobody had.

A replay that commits nothing for four timeouts now accepts any higher state. Lowering the lag threshold instead would have given
every short outage a gap to backfill. A source also renewed its pinned state only after a number of blocks, which a stopped log never
reaches, so that age is now measured in time.

## A backfill that stalls

Backfill only extended a range from below. After one block was lost everywhere, a replica with a new disk therefore lacked all later
blocks up to its snapshot: 237 in one run, of which its peers held 236. Replacing every disk would have lost them all.

| Option | Against |
|---|---|
| Store the later blocks as detached ones | No index, so no client can read them; 80 bytes of heap each |
| Derive the stream counters from the snapshot above, with one source | Needs every run in between first, and cannot cross a second hole |
| Take the counters from more than `f` equal answers (chosen) | One surviving copy is not enough |

Only the last was built. It needed two additions. The accumulator's peaks do not prove the entries below the hole, so the answer has the
missing blocks' roots. The last blocks below it may have been certified only by a missing one, so the answer names the last of them.
Outcomes are not copied: that needs a transfer and a verification of its own.

## The open segment

Each sync now compares the path's inode with the open one. Stopping would have been enough for one replica, but would
release the last copy if a script deleted the file on all, so the replica first copies it back from its descriptor. A
truncation between the size check and the write is missed until a read or the scrub finds the zeros.

## The lost archive

The procedure failed in two of four runs. After the link was deleted, the archiver made a new one, and the store took
every segment below the first local one to be in that new, empty archive. If the store reopened before the first copy
was complete, it refused to start. The link now names the archive's first segment.

## Measured

Four real replicas on one busy machine, one run each unless stated.

| Fault | Result |
|---|---|
| Open segment deleted on all | The replica whose log was read voted again 0.4 s after it noticed. No entry was lost |
| Open segment truncated on one; data directory moved on one | Equal logs, and no process exited |
| The same batch damaged on all, after a clean stop | One block missing on each; later entries readable; a new payment saved |
| Archive lost, two runs | History restored at the first attempt |

## Wrong guesses

- That a batch is ordered within one segment of the simulator's 16 KiB. A test built on that failed when the lanes'
  timing changed, and now computes the lost blocks.
- That a range without progress for 16 timeouts has no source. A slow rate limit caused the same, and the range started
  over for ever. A stall is now counted in requests.
