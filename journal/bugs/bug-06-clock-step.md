# Bug 6: a brief step of the clocks moved the log's time for good

**How it ended.** No wrong time makes a gateway pay twice any more: it forgets a key only if it refuses its retries. See [permanent-keys.md](../permanent-keys.md).

**Found by** two independent model testers.

**How it showed.** All clocks read two days ahead for 5 s. The log's time stayed there, so valid payments expired and a gateway forgot its
keys. After a step of eight days, every new governance proposal had already expired.

**Cause.** Leaders and voters compared a timestamp with the wall clock alone, and timestamps never decrease.

**Fix.** `ClockMonitor` measures the wall clock against the monotonic one. After a step of over two minutes the replica abstains in tier 2
until the clock returns or the step is confirmed; [ordering.md](../../docs/internals/ordering.md#time) has the rules. The reference moves once in five minutes at most, so a
series of small steps counts as one.

**Rejected,** by reasoning:

| Option | Why not |
|---|---|
| Go on with the monotonic time during a step | It stops while a host is suspended. After a resume, expired transfers would settle |
| Let the log's time follow at a bounded rate | A longer step still moves it, and blocks are old while it follows |
| Trust the leader's timestamp if it matches the stepped clock | One liar, or one leader that restarts during the step, moves the time |
| Never accept a step without a restart | A correction of all clocks would stop the log until operators act |

**Tests.** `LogTimeTest.aBriefStepOfAllClocksDoesNotMoveTheLogsTime`, `.oneRestartedReplicaDoesNotConfirmAStep`,
`.aSeriesOfSmallStepsDoesNotMoveTheLogsTime` and `.aLastingStepIsAcceptedAndSoIsItsCorrection` fail without the fix.
`.moreThanFPeersConfirmAStepAtOnce` guards the way out.

**Cost.** Nothing commits during a step of more than `f` clocks. A true correction of nearly all clocks by over two minutes stops the log for five
minutes or more, unless more than `f` replicas are restarted.

## A wrong time that lasts, or that a quorum starts with

**How it showed.** Four real replicas started eight days ahead and were then corrected. A gateway whose own clock was right paid a retry twice, and
a new governance record was accepted and never ordered. The same run now passes, also if the gateway shares the wrong time and is corrected.

| Harm | Fix | Test, which fails without it |
|---|---|---|
| A step of an hour was accepted after five minutes | A forward step must last as long as its size, which is how long it would do harm | `LogTimeTest.aStepThatIsCorrectedAfterSixMinutesDoesNotMoveTheLogsTime` |
| Keys expired early | `RetentionClock` counts a jump between two blocks only as far as the gateway's clock confirms it. A writer whose table has dropped keys by a wrong time ends its term, and the table is rebuilt | `RetentionClockTest` |
| Governance stopped | `propose` counts the validity from the epoch's certified start if that is later than the clock. A replica refuses an expired record, and names the log's time | `GovernanceCommandsTest.aRecordIsOrderedAfterAQuorumHasStartedWithAWrongTime` |

A gateway that starts with the replicas' wrong time has no witness against it. A retry can pay twice until its next check, seconds after its clock is corrected.
A jump within an epoch's first 16 blocks starts no epoch. The proposer then has to raise `--valid-hours`, which allows a year.

**Cost.** A true forward step of nearly all clocks stops the log for its own size, instead of a hundredth of it, unless more than `f` replicas restart.
After a true outage, a gateway with a slow clock keeps keys longer by its error. It [searches for the jump](bug-190-several-time-jumps.md) with one read for each two minutes of the retention.

### Why a gateway cannot do better

In each pair of runs, the gateway has the same disk, clock and log, and gets the same request.

| The key must be kept, since the request is a retry | The key must have expired, since the request is a new payment |
|---|---|
| All hosts restart within a second, two days ahead | All hosts are down for two days |
| While the gateway is down, the replicas' clocks gain a day in steps too small to show | The gateway is down for a day longer, and starts with its clock a day behind |

So it must answer both alike. Counting only the time in which the log commits, or the lower of the two clocks, would be right on the left. On the right it would answer `replayed`
for a standing order that reuses its key after the documented retention, and never pay it. The gateway follows the time that a quorum certifies. `RetentionClockTest` has an expected failure for each row.

### Why the log's time itself cannot be protected

Take a run in which all hosts are without power for a day, and one in which they reboot at once with clocks that are a day ahead. Monotonic clocks start anew, so disks, clocks and messages
are the same in both, so the replicas do the same. In the first they must commit within 5 s, and the block must carry their clocks' time, or a transfer that expired
during the outage settles ([bug 7](bug-07-backdated-blocks.md)). So that block exists in the second run too.

Its certificate is a proof, valid offline and for good, that no absent transfer with an earlier expiry will settle. A bank may already have paid again
on that basis. Replicas cannot know which transfers it was used for, since a signed transfer need never have reached them. So after the correction they must still expire every transfer whose
expiry is below that time. That rejection moves no money, and a transfer without an expiry, or with a later one, settles.
`LogTimeTest.aQuorumThatStartsWithAWrongTimeDoesNotMoveTheLogsTime` stays an expected failure.

That test restarts only the processes, and a replica could store its offset from the monotonic clock, with the boot id, to notice such a step. This was not built. The same readings arise if operators stop the replicas to correct slow clocks,
or if stopped replicas' virtual machines are paused overnight. The log would then wait for a night after a plain start, and a restart would no longer end the wait of [bug 114](bug-114-suspended-hosts.md). A reboot would remain.

A start thus counts as its member's word that the clock is right. If a quorum's clocks share a wrong time, it becomes the log's once more than `f` members have started with it or lie. [Bug 1144](bug-1144-wrong-time-stays.md) has since limited that to 14 days.

| Design, rejected by reasoning | Why |
|---|---|
| Lower the time after the correction, by rule or by a governance record | It contradicts those proofs |
| Two times in each block: a lagging final one, and the clocks' for expiries | After every true outage, payments would be dated before it in statements and receipts. A wrong time that outlasts the lag still becomes final |
| Wait, or ask operators, after each outage of over two minutes | No power cut would recover within 5 s, and a wrong time that outlasts the wait still sticks |
| Hold such transfers until the clocks reach the log's time | By then they have truly expired, and their streams have waited |

### Why block times can be off by two minutes

A voter knows only its own clock, and cannot tell a lying leader's timestamp from that of a correct leader whose clock or message is off by as much. So whatever
error is tolerated in correct clocks and delays, a liar can use. A tolerance of zero commits nothing. A median of signed clock readings would bound the error by that of the correct clocks,
but only if they were fresh, and freshness is judged with the same tolerance. A smaller constant is possible, and would stop the log for smaller faults: the lab's `skew_clock` puts clocks 60 s apart.

## Keeping the reference across automatic restarts

A first attempt was left unmerged for lack of a test run. In 0.4.0 a replica stores its clock offset with the boot id, and deletes it on SIGTERM, so only an operator's restart confirms a step (`ClockReferenceTest`). Since [bug 1144](bug-1144-wrong-time-stays.md#restarts-without-a-reboot), no restart does.
The rest is a limit: `LogTimeTest.aWrongTimeThatAQuorumBootsWithIsNeverLoweredAndStopsNoCommit` replaces the expected failure. A reboot or a lost directory would still lose the reference.
