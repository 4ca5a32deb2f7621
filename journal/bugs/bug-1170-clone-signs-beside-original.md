# Bug 1170: a clone signed beside an original that had resumed by a roll call

Fixed. **Found by** a review of the manual's limits.

**Symptom.** After a power cut, a replica resumed by a roll call, and its nonce was left out. Its machine was cloned, and the clone's nonce committed. In the simulator both then voted, in both tiers, until the test ended 10 s later.
The same could happen without a clone: of 400,000 nonces of another directory, release 0.4.0 took 8 for its own directory's.

**Cause.** A nonce named its data directory, by a tag of 16 bits. A clone has the same directory id, so the original took the clone for its own predecessor.

**Fix.** Each start stores a random id before the replica runs, and a nonce has a tag of 32 bits of that id. The directory lists the starts since its last committed nonce. Any other nonce of the member is a rival's, and makes the disk stale.

| Rejected on paper | Why |
|---|---|
| A counter of starts | A clone of an older snapshot has a lower count, and passes for a predecessor |
| Syncing each nonce | Every draw would wait for a sync. The store already syncs when it opens |
| Abstaining after any other nonce of the member | A predecessor's nonce often commits first after a power cut, and a bare quorum would stop |

**What remains.** A rival's nonce matches a listed start with a probability of 2^-32 for each, and usually two are listed. The list keeps the first and the last 128 starts, so a longer series without a commit can make an intact disk stale, never the reverse.
A directory of release 0.4.0 accepts the old tag until its next nonce commits.

**Tests.** `ReplacedProcessTest.aProcessThatHasResumedByARollCallSignsNothingBesideItsClone` failed for three of four members before the fix. `aBareQuorumResumesAfterRestartsThatLeaveNoncesUncommitted` guards the other direction, and `StartNoncesTest` the tag.
It was not shown on real processes, which would need a leader that omits one process's nonce.

**Cost.** Each start appends one record, and writes the mark. The safety state grows by 12 bytes once the nonce has committed. Release 0.4.0 cannot read it. Time was not measured.
