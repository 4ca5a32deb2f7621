# Bug 57: catching up may never end

**Found by** the project's own design review ([design-review.md](../design-review.md), [replay.md](../replay.md)), and for the heap by an independent model tester.
**All five parts are fixed.**

## A large ledger exhausted the heap during backfill

With 1 GiB of heap and a ledger of 183 MiB, a new disk's replica ran out of memory in 3 of 5 runs. A method reference kept `LogExecutor`'s first ledger
for good, beside the live one, the backfill's and a snapshot's copy. It now asks the live ledger. The same scenario then passed in three runs, which is
weak evidence at that failure rate. `LogExecutorTest` shows that the first ledger is released. A snapshot still makes one copy. The fix costs nothing.

## A state above 768 MiB was never sent

The limit of a snapshot record was below the largest valid ledger, 1 GiB. It is now 1.25 GiB. A transfer copies the state several times, and any peer can ask for one,
so a replica sends or fetches a state above 768 MiB only with a heap of seven times its size. Tests: `TransferLimitsTest.sendsALargerState` and
`doesNotCopyAStateThatWouldExhaustItsHeap`. A record of 1.04 GiB was written at the end of a full segment on a real disk, and read back after a rebuild.
A whole transfer of that size was not observed: with eight real replicas and the largest ledger, the new disk caught up by replay first. The factor of seven is counted from the code.

## One damaged index replayed the whole log

Rebuilding single entries was rejected on paper, since the stream index's back pointers need a search without bound. The store instead keeps an index
checkpoint for every 16 segments, checks the index files, and replays only the intervals with damage. The result must match the next checkpoint; otherwise,
and after a crash, the whole log is replayed. Damaged outcomes replay nothing. Test: `IndexRepairTest`. It costs one small file and two syncs for every 16 GiB.

## A replica without near peers

A lane has one request outstanding, for 4 MiB. Answers to another region now have 7.75 MiB while the log exceeds 8 MiB/s. Simulated with seven members, one lane and a round
trip of 140 ms, one seed, the lag in blocks 3 s and 7 s after a restart was:

| Lane's rate | Before | After |
|---|---|---|
| 24 MB/s | 100, 117 | 79, 49 |
| 48 MB/s | Not measured | 75, 95 |

Longer answers would overflow a peer's send queue of 16 MiB. A request names the last batch held, which the previous answer supplies, so
pipelining seemed to need state in the source. It does not: the next request names the first batch of the current answer, and how many bytes to skip after it.

The [egress scheduler](../egress.md) then slowed the start of a replay: a source's estimate of its upload begins at its live rate, and grows by a quarter in each round trip.
Each change of source paid for that again. A long answer now has three timeouts, and the lane keeps its source when a target is reached.
The lag in blocks after a restart, for two seeds:

| Lane's rate | 1 s | 3 s | 7 s | 11 s |
|---|---|---|---|---|
| 24 MB/s | 113, 113 | 130, 141 | 22, 175 | 2, 94 |
| 48 MB/s | 97, 67 | 74, 73 | 58, 63 | 21, 31 |

So the lag can still grow for 7 s before it falls.
Tests: `CatchUpLoadTest.replayGainsOnTheLogWithoutNearPeers` and `replayGainsOnTheTargetLoadInOneLaneWithoutNearPeers`.

## Each installed snapshot added a span for good

A prototype merged each closed span into the first by appending its commit records again. It left 3 spans after four snapshots, and passed `RandomRepairTest`.
It was dropped: all 32 files of the later spans stayed, and the records and indexes doubled. Freeing them means deleting outcomes and a base state under concurrent readers,
and above a block that is lost later those are the only source of outcomes ([bug 30](bug-30-repair-deleted-state.md)).

Pruning later solved the deletion under readers. A merge now logs only the index entries, copies the outcomes, and takes the newest span while that is still minutes long, so
little is written twice. The outcomes and the index each have their own commit point, because a replay of a damaged log can bring the span back after its outcome files are gone.
Tests: `SlowSnapshotTest.numberOfSpansDoesNotGrowWithEachSnapshot` and `SpanMergeTest`.
