# Load generator and history checker

All figures are single runs on a shared 32-vCPU guest, whose load average was between 8 and 200.

## State that does not fit the heap

A 60 s run at the target rate has 7.2 million instructions, and a retry may repeat any earlier row.

| Option | Verdict |
|---|---|
| A heap map of every `(member, key)` | Not built: it grows with the trace |
| A memory-mapped table, consulted while sending | Not built: a page fault under writeback would become send lag |
| Scan the trace first, and keep one bit per row: "a later row repeats this one" | Chosen. Validation needs that pass anyway |

The checker has no latency to protect, so its tables are memory-mapped. It checked 10,077,669 lines
against 4 generated logs in 54 s on 4 cores with `-Xmx64m`. Logs are compared entry by entry with one
merged table instead of by a digest per log: both must hash every payload, and the table names the
first index that differs.

## Merging the commit gap

The shards' own longest gaps do not determine the run's: one shard's receipt ends another's gap. Each
shard therefore exports two bitmaps with a bit per millisecond (something outstanding; a receipt),
which merge by OR. `RunStatisticsTest` shows that a merged result equals that of one process.

## The P4 deadline

"More than f faulty replicas" is the wrong test for an exemption: the promise is per committee, and
a paused committee is within f of the membership. Exempting every fault would hide a slow leader
change. The rule in `docs/reference/benchmarking.md` exempts only time in which a committee lacks its quorum,
or the client itself is isolated. It starts from the scheduled time, so overload violates P4 too.

## What the generator sustains

| Run at 120,000 instructions/s, with a history | Result |
|---|---|
| A fake target that answers after 600 ms, 84 s, 4 cores, 1 GiB heap | 1.04 cores; send lag p99 54 ms |
| The same for 20 s with a 4 GiB heap, on a busier machine: G1 / ZGC | Send lag p99 163 / 370 ms. G1's young pauses were 53 to 116 ms; ZGC did not help |
| 8 replicas, 2 committees, uniform members, first attempt | Collapse: 33,000 saved/s, send lag p99 6.7 s, 18 GB on disk |
| The same, two minutes later | All saved, p99 480 ms, send lag p99 17 ms, 2.4 cores, 7.8 GB on disk |
| 4 replicas, 1 committee, Zipf 1.2 | About 75,000 saved/s. The busiest member alone drained at about 50,000/s |

The cause of the collapse was not found. CPU starvation by other work is the likely one; a safepoint
stalled on the disk was the other guess, and the second run's longest safepoint was 31 ms. Read
`send_lag_p99_ms` before trusting a run.

## Trace variants

Of 43 ways to save one trace, none was misread. Whole numbers written as `400.0` or `4E+02` were
rejected, and are now accepted, except for a key whose exponent may hide rounding. Semicolons, tabs
and title rows are rejected with the expected header.
