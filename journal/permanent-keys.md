# A gateway forgets a key only if it refuses its retries

## Problem

A forgotten key and a new key were the same state, and clocks decided when to forget. Bugs 6, 16, 190 and 331 each found other clocks
that paid a retry twice, and the fix of 16 caused 331. In bug 334 every clock was right. So no better clock could end the series.

## Options

| Option | Result |
|---|---|
| Expire a key only when every clock calls it old | Closes 331, but not 334, nor a wrong time that all hosts share |
| Keep every key | Safe, but 130 GB a day at 30,000 payments/s |
| Require `expires_at`, and forget expired keys | A late retry of a settled payment would report `expired`, which invites a second payment |
| Keep undated keys, and forget UUIDv7 keys below a cutoff that is then refused | Chosen. Each retry repeats the key's time, so the refusal needs no clock |

## Decisions

**The cutoff is a record in the log.** A local cutoff would be safe too. But gateways would answer differently, and a later checkpoint of
the table needs a content that the log alone determines. A recovery plan may drop the record. The table is then rebuilt, and gets the keys back.

**The cutoff follows the stored keys.** The obvious cutoff is the time less the retention. One jump of a year would then refuse all dated
keys for a year. It is instead just after the newest stored key that is older than that, so the same jump refuses only existing keys.
Members without dated keys order no cutoff at all.

**One column family replaces the generations.** Callers choose their keys' times, so generations by key time would be unbounded in number.
A range deletion removes dated rows. That breaks the row counts which verified a table, so a merged counter of writes replaces them.

**An upgrade reads the whole log.** Converting the old table would be faster, but a retry of a key that it had forgotten would pay again.
For the same reason, the key mappings of 0.2.0 stay as read-only look-ups: no waiting period makes their keys go away.

**A wrong guess:** that no pacs.008 identifier could be a UUIDv7, since the schema demands version 4. The gateway accepts other `UETR`s.
Such rows have a section of their own, which no cutoff touches.

## Lost blocks

Take two logs that differ only in the key of one lost record, `a` or `b`. A gateway without that record cannot tell them apart, because
only hashes remain. It must pay a request under `a` in one and must not in the other, so it can only refuse. The same holds for a table
whose last record may have been replaced by a lost one. The refusal used to end with the retention, and that was a way to pay twice.

## Measurements

`KeyTableBenchmark` on 4 cores of a busy 32-core machine, with random UUIDs and digests. Three alternating runs of 1.8 million keys;
times are for the last sixth.

| | 0.3.0 | Now |
|---|---|---|
| Disk for a key, with the write-ahead log | 80 B | 53 B |
| Insertion, µs | 4.0, 3.9, 3.9 | 3.0, 3.6, 3.9 |
| Look-up of a new key, µs | 7.1, 6.6, 7.4 | 5.1, 5.8, 6.3 |

| One run each | Disk | Resident memory | Look-up, insertion |
|---|---|---|---|
| 30 million undated keys | 46 B a key | 519 MB at 5 million and 589 MB at the end, while the cache fills | 8.7 µs, 3.3 µs |
| 18 million, with a cache of 24 MiB, so that the filters outgrow it | 48 B a key | 317 MB from 12 million on | 9.6 µs, 3.4 µs |
| 18 million dated keys, 3 million retained | 328 to 346 MB from 9 million on | Grows by 8 B a key while the cache fills; with the small cache it levels off at 156 MB | 6 µs, 1.2 µs with the small cache |

0.3.0 kept 2 B for each key outside its cache. Not measured: a table whose filters exceed the page cache, and a rebuild from a long history.

End to end, 30,000 payments/s over gRPC, with four replicas, the load and the gateway all on the same 4 cores, one run each: 0.3.0 delivered
29,633/s at a p99 of 384 ms with 36 s of the gateway's CPU, and this build 29,601/s at 5.1 s with 60 s. A profiled run reached 27,756/s.
This build also logs every payment, and the thread that escapes those lines had 36% of the samples. No run separated the two changes.
