# Bug 1421: a voter that knows a given-up rotation of its keys does not join the resumed log

**Open.** **Found by** an independent model tester, on real processes, in three runs of three.

**Symptom.** A voter on an empty disk learns the boundary of its own rotation while the log is stalled, so it cannot commit or store it. The others are restored from earlier backups, and a plan ignores that voter and gives the rotation up with `--give-up-changes 1`.
The log resumes, but the voter does not become ready and does not exit, although it has both sets of keys.

**Cause,** from reading the code. It presents the TLS certificate of the given-up rotation, so its peers refuse it, and no `TermNotice` reaches it. `EpochDiscovery.compareBoundaries` does find the later term, but acts only on a discarded boundary at or below the replica's height, which is 0.

**Fix.** No fix was tried.

**The operator's way out.** Restart that replica after the plan, with the keys from before the rotation in its key directory. The boundary is not in its data directory. That repaired it in two runs of two.

**Test.** `CarriedChangesTest.anEmptiedVoterJoinsALogThatHasGivenUpTheRotationOfItsKeys`, expected to fail. It includes the plan's wait of 35 s. If the plan carries the rotation, the same test passes: the voter hears of the term, and stops with the `DiscardedEpochException` after which its process restarts it.
