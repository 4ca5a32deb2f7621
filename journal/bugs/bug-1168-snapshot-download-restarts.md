# Bug 1168: one lost answer discarded a whole snapshot download

Fixed. **Found by** a review of the journal.

**Symptom.** In the simulator, a replica that lost every third range of a state, as after resets of its connections, installed no snapshot in 120 s.

**Cause.** A late range replaced the source. Each source pins a state of its own height, so the next one started from the beginning.

**Fix.** Once a source has sent a range, it gets each overdue request a second time.

**Test.** `SnapshotTest.completesADownloadThatLosesEveryThirdAnswer` failed before the fix.

**Cost.** A source that dies during a download is replaced one request timeout later, and a liar can trickle at half the rate. Not measured.

## Each new source started from the beginning

If every source failed after two ranges, no snapshot was installed in 120 s, because each had pinned a state of its own height.

**Fix.** Once a failed source has cost a download, each request for an offer also goes to three random peers, which then mostly pin the same state. When the source fails, the next of those with the same offer continues at the same offset.
The download is dropped only when all of them have failed on one range. A chunk may then have bytes of two peers, so an invalid one is reported against nobody, and the next download has one source again.

**Not chosen.** Reusing the pages that two heights share gains little under load, when most pages change. Going back to the last whole chunk would name the liar, but a chunk can be larger than what a source sends.

**Test.** `SnapshotTest.completesADownloadWhoseSourcesEachFailAfterTwoRanges`, which was an expected failure. It was not run on real processes.

**Cost.** Three more peers keep a state in memory, only after a lost download. The first failure still restarts the download, as does a later one if no peer has pinned the same state. A liar that takes over can spoil a download, but only after its source has failed. Not measured.

**Not reproduced.** A link that needs more than 32 timeouts for 2 MiB gets no snapshot, and a stalled replay may add spans without a limit.
