# Bug 1050: live feeds needed the archive, and no replica starts while it is down

Open. **Found by** independent model testers, on 0.4.0.

## Live feeds

**Symptom.** With all archives unmounted, a new payment settled, but `feed --from` its index failed with "cannot read its archive".

**Cause.** `FeedReader` bisected all event files, so with seven or more its first probe was an archived one.

**Test.** `ArchivedEventsTest`.

## Starts

**Symptom.** A running cluster commits through an outage of a shared archive. After a power cut every start fails until the archive is back, so the log stops.

**Cause.** The constructor of `TieredDisk` requires the archive once it holds a segment.

**Test.** `ArchiveOutageTest`.
