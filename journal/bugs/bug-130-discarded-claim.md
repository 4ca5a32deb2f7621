# Bug 130: a claim from a discarded epoch kept its member from voting

**Found by** an independent model tester. The [fix of bug 2](bug-02-superseded-disks.md) had caused it; it was never released.

**How it showed.** A member replaced its disk in epoch 2, and a plan then resumed epoch 0 from backups. The member's next disk never voted. With two such members the log stayed stopped.

**Cause.** Peers kept the claim of epoch 2, which outranked every new one. Its owner waited to learn that epoch before verifying it, and counted none of their answers.

**Fix.** A claim of an unknown epoch is verified with the latest known key, and the next claim takes over its epoch number. An answer with a claim that no key verifies counts once no epoch can be missing.

**Test.** `DiskLossTest.aClaimOfADiscardedEpochDoesNotKeepANewDiskFromVoting`.

**Cost.** If the discarded epochs also rotated the member's keys, its disk cannot complete a bare quorum until the log has reached that epoch number.
