# Bug 1144: a wrong time with which a quorum boots stays

Fixed for restarts without a reboot and for errors of over 14 days, and **open** for smaller ones with a reboot. **Found by** a review of [bug 6](bug-06-clock-step.md). After a quorum boots with a time far ahead, transfers with an expiry are `expired` and nothing is pruned until the clocks reach it.

**Cause.** A start counted as its member's word that the clock is right, however far it was from the log.

**Fix.** A replica that starts over 14 days after its last block treats its clock as an unconfirmed step. It votes once the clock is corrected, its log has caught up, more than `f` peers agree, or its operator writes today's date to `confirmed-date`.
A replica with an empty log no longer answers clock queries, or one such replica and one liar would confirm any date. No format or rule of validity changes, so this holds under every protocol version.

| Choice | Why |
|---|---|
| 14 days | A judgement. It exceeds a holiday week without staff, and is below a wrong month, a wrong year and a GPS week rollover (7,168 days) |
| A date that the operator states | Service managers restart processes, so a restart is no consent. It would also void a plan's named processes. A forgotten file, or the true date beside a wrong clock, confirms nothing |
| No timeout | Any wait only bets that somebody has corrected the clocks by then |

**Tests.** Four real replicas started a year ahead under libfaketime, and were corrected. Before the fix the log stayed a year ahead. With it, the log committed at the true time 2.0 s after the correction.
In the same run, an outage of 30 days ended 1.6 s after the second operator's file, and one of 13 days by itself. Each was run once.
`LogTimeTest` has these cases, from `aQuorumThatBootsOverTwoWeeksAheadDoesNotMoveTheLogsTime` on, and `ClockReferenceTest` covers the file.
Four of them fail without the limit, and `oneConfirmationAndOneEmptiedDiskDoNotConfirmAWrongDate` also fails if an empty log answers.

**Changed tests.** `RetentionTest.aRestartOfAllReplicasAYearAheadDeletesNothingEarly` now has the operators confirm the wrong date, and `ReleasedCluster` confirms the true one. Their assertions are the same.

**Cost.** After all replicas were down for over 14 days, or were restored from backups of that age, the log waits for more than `f` operators.

## What no fix can cover

In run A all hosts are without power for a time `d`. In run B they reboot at once, with clocks that are `d` ahead. Disks, clocks and messages are the same, so the replicas do the same.
For each `d` they therefore either resume A without operators and take B's time, or refuse B and keep A waiting. Waiting is safe only with a limit on `d`: the constant selects that limit, and no rule does better.

So these remain: an error of up to 14 days for each boot, which ends when the clocks reach the log's time; a wrong date that more than `f` members confirm or lie about; and a wrong first block, which has nothing to be compared with.

Once a block with the wrong time is certified, it proves offline that no absent transfer with an earlier expiry will settle, and a bank may have paid again on that basis. No repair can let those transfers settle.
That argument does not cover transfers that are signed after a repair, or the dates of later blocks.

**An independent model tester refuted this argument for restarts without a reboot.** If all clocks step by 13 days and two replicas of four are restarted by SIGTERM, the step stays, although the kernels' clocks show that seconds have passed.
The next section closes that case.

## Restarts without a reboot

**Cause.** SIGTERM deleted `clock-reference`, because an orderly restart was the documented way to confirm a step. Upgrades by hand, service managers and hopeful operators send it too.

**Fix.** No stop deletes the file, and [it is outside the data directory](bug-1371-new-disk-confirms-clock-step.md). An operator confirms a step by writing the current time to `confirmed-date`, which is now [bug 114](bug-114-suspended-hosts.md)'s way out.

| Rejected on paper | Why |
|---|---|
| A date confirms a step | The true date would confirm a wrong hour, and so would the morning's forgotten file |
| Compare the file with the clock at each poll | Operators would have to write within the same two minutes. So the time is kept as an offset from the monotonic clock |
| Keep that offset while the file exists | A local time with the suffix `Z` would wait for the day on which the clock is set to local time. It is dropped once the clock differs or a block agrees |
| Accept a time that is in the file at the start | Its age is unknown, so it could confirm a later step backwards |
| The replica deletes the file | Nobody could withdraw a mistake: [bug 1352](bug-1352-deleted-date-stays-confirmed.md) |

**Tests.** `ClockReferenceTest.anOrderlyRestartDoesNotConfirmAStep` failed before. The four tests after it, and five in `LogTimeTest` from `afterAHiddenPauseMoreThanFConfirmedTimesResumeTheLog` on, cover the file.
`RetentionTest.anUnconfirmedDateAYearAheadDeletesNothing` covers the wait for a date; it found no fault, and fails without the limit of 14 days. Three cases of `LogTimeTest` fail if a stated time is never dropped. Four real replicas ran under libfaketime, once each:

| Case | Result |
|---|---|
| All clocks step by 13 days, and two replicas restart by SIGTERM | Before: the log is 13 days ahead. After: it waits, also once all have restarted |
| Then two files with the true time and two with the wrong date; a wrong time that is deleted, or left across a restart, beside a second one | It waits, and commits 1.1 s after the clocks' correction |
| All clocks step by an hour, as after a hidden pause | It waits with one file, and commits 1.7 s after the second |
| A second step, with those files still there | It waits |
| A step back by an hour, behind the log | Two files resume it. After a restart of all, they have to be written again |

**Changed tests.** `anOperatorsRestartConfirmsAStep` pinned the removed rule, and `moreThanFConfirmedTimesConfirmAStep` replaces it with the same step and assertion.
Two more cases of `ClockReferenceTest`, and `GovernanceCommandsTest.aRecordIsOrderedAfterAQuorumHasStartedWithAWrongTime`, now void the reference as a reboot does. `LogTimeTest` expects the new message. A simulated restart has always been a reboot.

**Cost.** If nearly all replicas are stopped while their clocks are corrected by over two minutes, or while their virtual machines are paused, the log then waits as for any step, or for more than `f` files.
While the corrected clocks are behind the log, that repeats at each restart of nearly all. Storing a confirmed offset would end this, but a mistake could then not be withdrawn.

**A false promise.** The docs said that a statement can be withdrawn until a block has the new time. An independent model tester had two operators of four state a step backwards, delete their files and restart.
The step stayed confirmed, because the other two replicas confirmed it back to them. Only the docs were corrected: more than `f` statements are final, as they are for a step forwards, which reaches a block at once.

## The repair that is not built

A new term could have a lower time, since it revokes every earlier bundle. This was examined by reading only:

- A term revokes bundles, not transfers. The SDK and the gateway sign a pending transfer again in the new term, so one that a certificate has shown to be too late could still settle. The ledger would need a set of expiries that stay void, or a term in each expiry.
- Finding a block by time, statements, retention, horizon proofs and the gateway's key table all search or compare on the assumption that time never decreases. Each would need the term too.
- A plan is refused while a quorum is intact, and starts its term only in a stalled log.

Members can still restore backups from before the wrong time and sign a plan, which gives up everything since.
`LogTimeTest.aPlanCorrectsAWrongTimeThatAQuorumHasBootedWith` stays an expected failure.
