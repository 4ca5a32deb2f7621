# Bug 1353: a second plan stalled on the block of a halted standby

**Fixed;** no release has it. **Found by** an independent model tester of the fix of [bug 1330](bug-1330-demoted-damaged-source-exits.md), in two runs of two on real processes.

**Symptom.** A plan discards a standby's last blocks. The standby returns while its voter is down, and halts. The other voters are restored from the same backups again.
The second plan takes the standby's block as its base, and the voters never get it. A third plan, with the standby stopped and `--give-up-height`, resumed the log.

**Cause.** The standby reported its last block, and three things kept it from supplying that.

1. `PlanSources` found a follower only by its request for a feed, which a halted one never sends.
2. A halted replica dropped pulls, unless its log was damaged.
3. `HistoryReader` ends an answer before a discarded block. The first reading missed this, and a fix of the other two copied a single block.

**Fix.** The standby sends its `ReleaseQuery` to one more voter each time, in turn. A voter whose pending plan is of a later term takes it as a source. Only its own voter's notice still counts.
It answers pulls, and includes discarded blocks only if the request's target is one of them. A peer that knows the earlier term has no such target.
A halted replica also keeps comparing terms, so the standby restarts with the second plan's boundaries, and follows that log.

**Considered, not built.** Reporting no block would need `--give-up-height` for data that is within reach, against [bug 1020](bug-1020-plan-ignores-standby.md).

**Test.** `HaltedStandbyTest.aSecondPlanResumesBesideTheHaltedStandby` was the expected failure. It now also requires the standby's last block in the voters' logs, and that the standby follows again.
On real processes, `submit` failed after 185 s without the fix. With it, the payment that only the standby held was back. One run each.

**Cost.** One more small message from a halted standby in each timeout.
