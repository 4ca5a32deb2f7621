# History for years

## S3

The AWS SDK with its `HttpURLConnection` client adds no second Netty or thread pool. Making a bucket a `Disk` would have
copied each segment twice, for the draft's rename, so archives got a smaller interface. Records are read by header and
payload, so reads go through cached pages of 2 MiB. Opening no longer lists the archive: a year is 1.4 million objects.

## Adoption

| Option | Against |
|---|---|
| Backfill from an archive as from a peer | Verifies everything and lets the replica vote meanwhile, but writes and archives the whole history again |
| Continue the archived log | The indexes must be built before the replica starts, and the archive is trusted like its own disk |

The second was built. It appends one segment whose safety state has the recovery marker.

## Audit and scrub

The audit's state file holds no position, since positions differ between logs. A binary search over the segments finds
the block, and the source must have the same one: otherwise a shorter log would have passed.

Reading each new segment again at once was rejected, since it would double the disk traffic at the peak. The scrub
instead adds the log's mean growth to its rate, and saves its position.

## Measured

One run: four real replicas and SeaweedFS 4.18 on six cores of a busy machine, with one segment of 1 GiB.

| Step | Time |
|---|---|
| Upload and read back, under the limit of 62 MiB/s | 21 s |
| `audit --archive-s3` | 14 s |
| `archive adopt` | 5.5 s |
| From the start until ready | 5 s |

With the server paused, a payment was saved and `/servingz` stayed 200. `/readyz` failed after the client's three attempts.
