# Bug 1050: live feeds needed the archive, and no replica starts while it is down

Open for starts and readiness; live feeds are fixed. **Found by** independent model testers, on 0.4.0.

## Live feeds

**Symptom.** With all archives unmounted, a new payment settled, but `feed --from` its index failed with "cannot read its archive".

**Cause.** `FeedReader` bisected all event files, so with seven or more its first probe was an archived one.

**Fix.** It tries the newest three files first, which stay local, and bisects only the others. Doubling steps were rejected on paper: their third probe is already archived.

**Test.** `ArchivedEventsTest` failed before the fix. `live_feed_needs_archive.py` holds unchanged.

**Cost.** Up to three more local probes for an old batch; not measured.

**Still open.** `/readyz` stays 200 during an outage of an archive that holds parts but no segment. It has no test.

## Starts

**Symptom.** A running cluster commits through an outage of a shared archive. After a power cut every start fails until the archive is back, so the log stops.

**Cause.** The constructor of `TieredDisk` requires the archive once it holds a segment.

**Not fixed.** By the code, deleting that check is not enough. `ReplicaConfig.openDisk` requires the mount, `LogScan` reads the first segment's header, and reads get their timeout only after the opening.
Some callers, such as `SpanOutcomes.truncateLeaves`, also treat an outage like damage, and need a review before an opening may run without the archive. Until then a start fails, which loses nothing.

**Test.** `ArchiveOutageTest`, which is expected to fail.
