# Bug 57: catching up may never end

**Found by** the project's own design review ([design-review.md](design-review.md), [replay.md](replay.md)), and for the heap by an independent model tester.
**Only the heap is fixed.**

## A large ledger exhausted the heap during backfill

With 1 GiB of heap and a ledger of 183 MiB, a new disk's replica ran out of memory in 3 of 5 runs. A method reference kept `LogExecutor`'s first ledger
for good, beside the live one, the backfill's and a snapshot's copy. It now asks the live ledger. The same scenario then passed in two runs, which is
weak evidence at that failure rate. `LogExecutorTest` shows that the first ledger is released. A snapshot still makes one copy. The fix costs nothing.

## Open

| Case | What a fix needs | Test, expected to fail |
|---|---|---|
| Each installed snapshot adds a span for good | Merging the spans' index files while they are read | `SlowSnapshotTest.numberOfSpansDoesNotGrowWithEachSnapshot` |
| A state above 768 MiB is never sent | A snapshot record in several parts, and a transfer that does not hold the state in one array | `TransferLimitsTest.sendsALargerState` |
| One damaged index replays the whole log | Rebuilding single entries, which the stream index's back pointers make hard | `DamageTest.repairsATruncatedIndexWithoutReplayingTheWholeLog` |
| A replica without near peers gains nothing at full load | Several outstanding requests for each lane | None |

None of these was attempted. That replay no longer discards the ledger, so it is not followed by an execution of the whole log ([bug 30](bug-30-repair-deleted-state.md)).
