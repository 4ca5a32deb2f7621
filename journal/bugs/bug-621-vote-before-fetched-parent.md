# Bug 621: a vote could leave before its fetched parent was durable

An independent model tester found it before a release.

**Cause.** A block that arrived already committed was stored only in its commit record. The safety files copy proposed blocks, so a vote for its child, and the
reply that goes with that vote, could overtake it. The parent's own voters had it on disk, so nothing was lost.

**Fix.** Such a block is also stored as a proposal, like every block that a replica receives in time. Making commit records a barrier was rejected: a backfill appends them all the time.

**Test.** `BlockProcessorTest.aBlockThatArrivesCommittedIsAlsoStoredAsAProposal`. `SafetyFilesTest` shows that such records survive with the vote.
