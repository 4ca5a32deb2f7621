# Bug 1050: live feeds needed the archive, and no replica started while it was down

Fixed. **Found by** independent model testers, on 0.4.0.

## Live feeds

**Symptom.** With all archives unmounted, a new payment settled, but `feed --from` its index failed with "cannot read its archive".

**Cause.** `FeedReader` bisected all event files, so with seven or more its first probe was an archived one.

**Fix.** It tries the newest three files first, which stay local, and bisects only the others. Doubling steps were rejected on paper: their third probe is already archived.

**Test.** `ArchivedEventsTest` failed before the fix. `live_feed_needs_archive.py` holds unchanged.

**Cost.** Up to three more local probes for an old batch; not measured.

## Starts

**Symptom.** A running cluster commits through an outage of a shared archive. After a power cut every start fails until the archive is back, so the log stops.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| `TieredDisk` and `ReplicaConfig` required the archive | Only offline commands do, and a directory that has never used one |
| `LogScan` read the first segment's header | It skips an archived one, since the last segment names the owner too |
| Reads got their timeout only after the opening | They have it from the start |
| With small segments, the records above the index checkpoint or the snapshot could be archived | A segment stays local until a snapshot and a checkpoint have passed it, and the archiver requests those. The default of 16 GiB never needs that |
| Eight handlers took an outage for lost data, among them `SpanOutcomes.truncateLeaves` and `OwnLogCheck` | An outage is an `ArchiveUnavailableException`, which they rethrow. These have no test |
| A volume that was mounted between a failed read and the check of its presence made the file look deleted | The read is repeated after that check |

**Tests.** `ArchiveOutageTest.opensAndAppendsWhileTheArchiveIsUnmounted` was expected to fail, and passes unchanged. `ArchiveTest` expected the constructor to throw, and now expects that of `checkSegmentsPresent`.
`archive_outage_blocks_restart.py` and `hung_s3_archive_blocks_restart.py` hold unchanged. With two local segments of 1 MiB, four replicas that were killed under load without their archive directories also resumed, and counted no block as missing.

**Cost.** Not measured. With less than 1 GiB of local segments, up to one more snapshot for each segment. A read of an absent archived file takes one more request.

**Limit.** A replica whose local disk is damaged too must replay its whole log, and exits until the archive is back.

## Readiness

| `/readyz` passed | Fix |
|---|---|
| During an outage of an archive with parts but no segment | The check of the files probes such an archive each second |
| After a restart with an unreadable archived sector | The failed reads are stored, and repeated after the start |
| For the first 8 s of a hung disk | It waits for a sync that started after the request |

The first two have tests in `ArchiveOutageTest`, which were written with the fix. An empty mount point at the very first start still looks like a local archive: nothing tells them apart.
