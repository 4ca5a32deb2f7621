# Bug 1158: a standby that was rebuilding its table stopped serving when the writer changed

Fixed. **Found by** an independent model tester, from reading. After a takeover or a renewal, it forwarded no payment until its own table was complete.

**Cause.** As a candidate, it waited for its table on the election's thread, and did not look for a new writer meanwhile.

**Fix.** The table is prepared on another thread, and the candidate reads the generation each second.

**Test.** `WriterElectionTest.aStandbyThatRebuildsItsTableFollowsTheNextWriter`.
