# Bug 1168: one lost answer discarded a whole snapshot download

Partly fixed. **Found by** a review of the journal.

**Symptom.** In the simulator, a replica that lost every third range of a state, as after resets of its connections, installed no snapshot in 120 s.

**Cause.** A late range replaced the source. Each source pins a state of its own height, so the next one started from the beginning.

**Fix.** Once a source has sent a range, it gets each overdue request a second time.

**Test.** `SnapshotTest.completesADownloadThatLosesEveryThirdAnswer` failed before the fix.

**Cost.** A source that dies during a download is replaced one request timeout later, and a liar can trickle at half the rate. Not measured.

**Not fixed.** A new source still starts from the beginning, because its chunks are proven against another digest. If every source fails after two ranges, no snapshot is installed in 120 s:
`SnapshotTest.completesADownloadWhoseSourcesEachFailAfterTwoRanges` is expected to fail.

**Not reproduced.** A link that needs more than 32 timeouts for 2 MiB gets no snapshot, and a stalled replay may add spans without a limit.
