# Bug 1365: a thief of retired vote keys could replace a client's current configuration

Fixed, and in no release. **Found by** reading the fix of [bug 1260](bug-1260-joined-chain-stops-client.md). It needs a cluster that was founded before version 3, and a quorum of its retired vote keys.

**Cause.** A client took any chain that contained its latest boundary's checkpoint for an extension. Since that fix a liar can have its whole chain verified. It could leave out the rotations, certify that checkpoint again with the old keys, and add boundaries of its own.

**Fix.** Such a chain must also lead to the same voters and vote keys there. Otherwise the usual rule applies: more than `f` signers of its first other boundary must still have their keys. A client with a boundary of version 5 no longer verifies a whole chain again.

**Rejected on paper.** Counting the current keys among the next boundary's signers: a forged record can list a rogue key that cancels them.

**Test.** `DiscardedBoundaryTest.aThiefOfRetiredKeysCannotContinueTheLatestBoundary`, which failed without the comparison. It has not run on real processes.

**What remains.** Until the client has a boundary of version 5, such a thief can replace old records by ones that lead to the same vote keys, as it can for any new client.
A joined chain is not replaced if its vote keys are wrong and nearly all others have been rotated since. That client must restart.
