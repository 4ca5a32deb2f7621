# Bug 1222: after an import, a replica whose archive is down neither executes nor votes

Fixed. It was a remainder of bug 1050. **Found by** an independent model tester.

**Symptom.** A new disk imported a peer's archive, and its replica started while its own archive was unmounted. For the 45 s of the outage it reported
`execution has not advanced from height 0` and did not vote. It was ready within 2 s of the mount, and nothing was lost. On real processes this showed in one run of two; the other run installed a snapshot.

**Cause.** The import executes nothing, and its `Archiver` releases every segment beyond `local_segments`, since the history may not fit on the local volume. Execution then starts at an archived block.
`SnapshotFetcher` looks only at the commit lag, so a replica whose log is nearly complete asks for no snapshot.

**Fix.** A snapshot must be above the committed height, and every certified state is below the end of the log. So a replica whose execution has waited for the archive for two timeouts stops committing (`CommitPause`).
Its replay then counts as stalled, and it takes any later state. It pauses only while the others certify new states, and for a bounded time unless a download is running.

| Not chosen | Why |
|---|---|
| Keep the unexecuted segments local | It undoes the reason for archiving during an import |
| Install a state below the committed height | Spans start only at the end of the log, and outcomes have no other way to skip leaves |

**Test.** `ImportedReplicaTest.executesAndVotesWhileItsArchiveIsUnmounted`, which was an expected failure. `imported_replica_needs_archive.py` held in three runs of three, unchanged.

**Cost.** A span and a backfill of the skipped blocks. If the others cannot certify a state without this replica, it still waits for its archive. Not measured.
