# Votes ahead of batches, and the mark

**Problem.** Every vote waited for all records that had been appended before it, including other lanes' batches, and then for the mark. A receipt
waited for nine durable writes in series, and a loaded disk slowed the rounds of both tiers.

## The mark cannot overlap the write that it vouches for

The plan was to write the mark and the segment at the same time. Compare two histories:

1. The mark's write completes, the segment's does not, and the power fails. No vote has left.
2. Both complete, the vote leaves, the power fails, and the data directory is restored from a snapshot taken just before that sync.

Both leave the same bytes. The first must be trusted, since a power cut under load would otherwise make many disks untrusted at once and need a recovery plan. The
second is detected today. Keeping the safety state in the mark would rule out a fork, but the voted batch would still vanish unnoticed. So the two writes stay in series.

What can be moved off the path is the creation of the mark's file. A probe that makes the same system calls took these medians of 300 writes, in three alternating runs on ext4 without a journal:

| Prepared in advance | Off the path, ms | On the path, ms |
|---|---|---|
| The empty file | 0.09, 0.07, 0.08 | 0.96, 0.91, 0.91 |
| The file with its block, synced | 0.73, 0.76, 0.90 | 0.44, 0.44, 0.50 |

Half a millisecond for each vote does not pay for a third sync. It was not built.

## What was built

A vote that names only durable batches is written to a small file by a second thread, followed by the mark, while the segment's sync runs. That covers
three of the four votes before a receipt. A lane's first vote names the newest batch, so it shares that batch's sync as before.

| Trap | Rule |
|---|---|
| A vote of tier 2 also names its block, which is queued behind the batches. If no voter kept it, a liar could show the certificate after a power cut, and no leader could extend it | The file has the uncommitted blocks too |
| The file has the state of both engines, so it can cover a lane vote whose batch is not durable yet. A backup from that moment matched the mark's version after the vote had left | The mark also records the log's durable position |
| A state of a new epoch without its boundary looks like damage | Only votes within one epoch overtake the log |

This does not shorten the latency of a saturated disk. With a window of `W` bytes and a disk of rate `r`, an instruction takes `W / r` wherever the queue is. It keeps that queue out of tier 2's rounds.
