# Bug 620: a quorum was locked on a block that it could not validate

An independent model tester found it before a release.

**Cause.** A vote is synced [ahead of the log](../votes-ahead-of-batches.md), so a power cut can keep a block and lose the commits that lead to the state which it certifies.
The lock usually proves those commits again, but the first lock of a view commits nothing. Every replica then waited to execute that state before it would hold
the locked block, and only a descendant of that block could commit the state.

**Fix.** A replica holds a certified block without waiting for its own execution, as it does a committed one. A quorum has checked that digest, and execution still compares it after the commit.

| Rejected option | Why |
|---|---|
| Take commits from the certificates in the restored blocks | A leader may name a state whose commit it knows only from an announcement |
| Let the vote wait for the commit records | It would queue behind the batches again |

**Test.** `OvertakingVoteTest` is stuck for 30 s without the fix. The simulator's two kinds of sync had taken equally long, so no random seed had shown it.
