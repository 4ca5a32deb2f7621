# Bug 1353: a second plan stalls on the block of a halted standby

Open; no release has it. **Found by** an independent model tester of the fix of [bug 1330](bug-1330-demoted-damaged-source-exits.md), in two runs of two on real processes.

**Symptom.** A plan discards a standby's last blocks. The standby returns while its voter is down, and halts. The other voters are restored from the same backups again.
The second plan takes the standby's block as its base, and the voters never get it. A third plan, with the standby stopped and `--give-up-height`, resumed the log.

**Cause,** by reading. `RecoveryReporter` offers a halted follower's last block, but `PlanSources` finds a follower only by its request for a feed, which a halted one never sends.

**Fix.** None was tried. Undoing the fix of bug 1330 would lose history, which is worse.

**Test.** `HaltedStandbyTest.aSecondPlanResumesBesideTheHaltedStandby` is expected to fail. Its control passes.
