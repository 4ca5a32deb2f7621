# Bug 335: a replica ignored its own later votes once its nonce had committed

**How it ended.** Fixed. Such a vote in tier 2 now fences the process, and one in a lane makes that lane stale.

**Found by** an independent model tester, by reading. A process that is restored from a snapshot of its memory has no start, so this evidence is its only protection.

**Why it exits.** Its random generator is restored too, so a new nonce from it need not be fresh. It also cannot tell itself from a process that has been replaced.

**What failed.** A lane's evidence first made both tiers stale. `FaultyPeerTest`, whose committees certify anything, then stopped tier 2 in 8 of 8 seeds.

**Test.** `RecoveryTest.aForgottenOwnVoteAlsoCountsAfterTheNonceHasCommitted`.
