# Bug 1222: after an import, a replica whose archive is down neither executes nor votes

Open, and a remainder of bug 1050. **Found by** an independent model tester.

**Symptom.** A new disk imported a peer's archive, and its replica started while its own archive was unmounted. For the 45 s of the outage it reported
`execution has not advanced from height 0` and did not vote. It was ready within 2 s of the mount, and nothing was lost. On real processes this showed in one run of two; the other run installed a snapshot.

**Cause.** The import executes nothing, and its `Archiver` releases every segment beyond `local_segments`, since the history may not fit on the local volume. Execution then starts at an archived block.
`SnapshotFetcher` looks only at the commit lag, so a replica whose log is nearly complete asks for no snapshot.

**Fix.** None yet, and none was tried. Keeping the unexecuted segments local would undo the reason for archiving during an import. The likely fix is to fetch a peer's snapshot when execution waits for the archive.
That state can be below the committed height, whereas the fetcher asks only for one above it.

**Test.** `ImportedReplicaTest.executesAndVotesWhileItsArchiveIsUnmounted` is expected to fail. Its control differs only in the mount and the timeout.
