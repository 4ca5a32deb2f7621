# Deleting history

## Problem

A bank kept 1.5 PB a year for ever. With an archive, indexes and outcomes still grew by 20 GB a day, there was one index checkpoint for every 16 segments, and
each opening built a list of all archived names. The options below were compared on paper; only the chosen ones were built.

## Where the log starts

| Option | Against |
|---|---|
| Start a new span at each base snapshot, and delete whole spans | A state is certified only after later blocks are indexed, and a new span restarts execution |
| Store the base snapshot as a record of the log | A large record delays votes, and it follows the first blocks that depend on it |
| Keep the spans, store their files as numbered parts, and move the first span's base up (chosen) | A span has two bases: its origin names the files, and the horizon bounds the reads |

The same parts move to the archive. Three reads of recent blocks then reached it: the peaks in every receipt's path, the binary search for an index, and the jumps of the
stream index. The last nodes of each level are now cached, the search starts at the end, and a jump that fails is skipped. `RandomRepairTest` found a fourth, by backfill on the protocol thread.

A pruned stream index drops the streams that have been idle since the horizon. An index checkpoint without its horizon would thus reset their counters, and order a retry twice.
It therefore records the horizon's height, and is discarded without it.

## When

| Option | Against |
|---|---|
| The log's time alone | All replicas that boot a year ahead would delete everything. A leader can add two minutes |
| Epoch boundaries, each counting one epoch's length at most | Clients would need no proof, but a period could not be shorter than a day, and repeated jumps still add up |
| The log's time and each replica's own run time (chosen) | Horizons differ between replicas, and a new disk keeps two periods once |

## How a client knows

Asking `f + 1` replicas needs no proof, but takes 100 connections among 300 members. A proof is two certificates and the member's counters, in one more call.

## The gateway

Writing the table into the log would replicate up to 138 GB four times a period. So only the digest is ordered. That record is pruned too if the gateway is down for a period, so the file
carries its receipt. The writer's address was a second thing that only the log had: a new standby could not find a writer whose announcement was pruned, and so could
not get its checkpoint. The writer now starts a new generation every half period.

## Readiness

A replacement already voted and served after its snapshot, but `/readyz` was the only check with a fresh commit, so a backfill of weeks also held up rolling restarts. Making `/readyz` pass early
would have let existing scripts wipe the next disk too soon. It keeps its meaning, and `/readyz?exclude=history` is new. Backfilling the newest blocks first was not built: their runs and outcomes
need the state below them, which no peer keeps without a retention period.

## Boundaries stay

A new client, a new disk and each receipt start from the genesis, so every replica must be able to supply every boundary. `EpochChainBenchmark` measured what that costs, in one run each on a shared machine:

| Epochs | Loading at a start | Heap | Finding a height's epoch: by a scan, and now by a binary search |
|---|---|---|---|
| 3,650, or ten years by default | 42 ms | 2.7 MB | 25 and 1.6 µs |
| 100,000 | 233-272 ms | 75 MB | 359 and 1.6 µs |

That search runs on the protocol thread, and peers' messages cause it, so it was changed. `ApplicationHistory` still scans the boundaries for a read of a balance or an outcome, on a read thread.
Keeping old boundaries only in a file would bound the heap but not the disk, and would add a file that needs repair, and disk reads to the protocol thread. It was rejected on paper for 0.3 MB a year.
Bounding the disk needs certificates that skip epochs, which would change the receipt format and every verifier.

## Alias heights stay

Batches are already fetched by hash. Fetching blocks that way too would remove the alias heights of the sweep. But a block whose certificate and successor are lost on every
replica has no surviving hash: only its leaf in the log's tree still proves its runs, and an alias height names that leaf. For the same blocks, one replica's copy must reach
the others before its disk is replaced, which an offline tool does not ensure. Both changes were rejected on paper.

## The hour on a later build

`soak/run` on `cdcb553b` was flat in every figure, restart time included (7.9 s, then 7.8 s), but failed: in one round of 30, 879 instructions missed the deadline of P4.
The first took 5.7 s, from 28 s after a power cut of one replica. Tier 2 kept its leader, but the lane changed leaders twice in the 9 s before, and a horizon move that takes 50 ms took 0.7 s
on the new one. The four cores and the disk were shared, which suggests a stalled host. That build did not log the causes of timeout votes, so this is a guess.

Reading the logs for that found [bug 901](bugs/bug-901-pruning-reports-lost-history.md), which the test itself cannot see.
