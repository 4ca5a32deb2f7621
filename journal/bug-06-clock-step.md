# Bug 6: a brief step of the clocks moved the log's time for good

**Found by** two independent model testers.

**How it showed.** All clocks read two days ahead for 5 s. The log's time stayed there, so valid payments expired and a gateway forgot its
keys. After a step of eight days, every new governance proposal had already expired.

**Cause.** Leaders and voters compared a timestamp with the wall clock alone, and timestamps never decrease.

**Fix.** `ClockMonitor` measures the wall clock against the monotonic one. After a step of over two minutes the replica abstains in tier 2
until the clock returns or the step is confirmed; [ordering.md](../docs/ordering.md#time) has the rules. The reference moves once in five minutes at most, so a
series of small steps counts as one.

**Rejected,** by reasoning:

| Option | Why not |
|---|---|
| Go on with the monotonic time during a step | It stops while a host is suspended. After a resume, expired transfers would settle |
| Let the log's time follow at a bounded rate | A longer step still moves it, and blocks are old while it follows |
| Trust the leader's timestamp if it matches the stepped clock | One liar, or one leader that restarts during the step, moves the time |
| Never accept a step without a restart | A correction of all clocks would stop the log until operators act |

**What cannot be fixed.** A quorum that starts with a wrong time sees exactly what it would see after an outage of that length. The same
holds for a wrong step that lasts as long as a correction would, and for one that more than `f` restarted or lying replicas confirm.

**Tests.** `LogTimeTest.aBriefStepOfAllClocksDoesNotMoveTheLogsTime`, `.oneRestartedReplicaDoesNotConfirmAStep`,
`.aSeriesOfSmallStepsDoesNotMoveTheLogsTime` and `.aLastingStepIsAcceptedAndSoIsItsCorrection` fail without the fix.
`.moreThanFPeersConfirmAStepAtOnce` guards the way out.

**Cost.** Nothing commits during a step of more than `f` clocks. A true correction of nearly all clocks by over two minutes stops the log for five
minutes or more, unless more than `f` replicas are restarted.
