# Bug 1054: a standby that restarts during its promotion counts as a lost disk

Open. **Found by** an independent model tester.

If the quorum needs it, the log waits for a plan. Nothing is lost.

**Cause.** A standby's nonce never commits, so its disk is untrusted, and the nonce of its promotion is only in memory.

**Considered, not built.** Trusting the disk when it prepares the switch is unsafe, since a replaced disk may not know that an earlier one has voted. Storing the nonce is not enough either: an untrusted directory has no mark, so a backup would have the same nonce. The standby should commit a nonce through a voter, and write its mark, before it prepares a switch.

**Test.** `ObserverTest.aBareQuorumResumesWithAStandbyThatHasRestartedDuringItsPromotion`, which is expected to fail.
