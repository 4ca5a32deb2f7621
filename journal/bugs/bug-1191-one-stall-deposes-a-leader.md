# Bug 1191: one stall or one large instruction deposes a correct leader

**Found by** a review of the tests that `74a7b979` deleted with the old timers. **Open,** but a stalled leader is now replaced on purpose; see the last section. Nothing is lost. All figures are simulated.

| Symptom | Cause | Expected failure |
|---|---|---|
| A leader of either tier that pauses for 60% of a timeout is replaced after 0.4 s. A pause of 25% is tolerated | The [view timer](../view-timer.md) allows half a timeout of silence | Two tests in `LeaderStallTest` |
| One stall of a full pipeline expires the timer | A commit is timed from the oldest uncommitted vote, and the first late one counts. The old timer waited for a second | `ViewTimerTest.oneStallOfAFullPipelineIsTolerated` |
| One instruction of 1 MB replaces five lane leaders of 8 members, on links of 7 Mbit/s | Chunks count as progress only at 1 MB/s. Each failed view halves that speed | `SlowLinkTest.oneLargeInstructionDeposesNoLeader` |

## Attempts

| Change | Gain | Why it was not kept |
|---|---|---|
| A leader that has been heard may be silent twice as long | Not measured. The limit becomes a whole timeout | A leader that stays paused is noticed as much later. Under `pause:leaders`, in the scenario of `TimeBoundTest`, the worst second of seeds 1 to 6 rose from 1.3 to 1.8 s to 1.7 to 2.3 s. Four seeds missed the 2 s instead of none |
| It may be silent for three quarters of a timeout | Both tests of `LeaderStallTest` pass | Under `pause:leaders`, seeds 1 to 6 rose from 1,627, 1,250, 1,565, 1,575, 1,816 and 1,428 ms to 1,892, 1,569, 1,901, 1,702, 1,960 and **2,083** ms. That trades a leader change for a broken promise |
| Longer timeouts in an overload | Not built | A leader can forge the overload notice, and could then stall for over a second again and again |
| The minimum speed starts at its lowest value, 31 kB/s | The large instruction deposes nobody | A liar's trickle would excuse its missing commits for 32 s for each megabyte, instead of 1 s. `TransferProgressTest` requires the shorter time. That cost was not measured |

Tolerating the first late commit was not tried. It contradicts `ViewTimerTest.commitsOfEarlierProposalsDoNotExcuseALateOne`, so a fix must replace that test. The view timer's entry has what timing only the gaps between commits cost against a throttled leader.

Until a stalled leader resumes, it looks like one that never will. Tolerating the stall within the 2 s therefore needs the rest of a failover to become about 0.3 s shorter.

Such pauses cause nine of the ten remaining leader changes in the [overload of slow machines](bug-530-overload-margins.md#slow-machines).

## Stalls: a change now costs about as much as the wait

[Early detection](../early-leader-change.md) went the other way: a leader is replaced after a third of a timeout. A user sees only the latency, so we compared that with a build that never changes its leader.
The table has the worst latency in ms, with seven members and 50 instructions/s. Without a stall it is 275 to 301.

| Stall, ms | A lane's leader: replaced | Kept | Tier 2's leader: replaced | Kept |
|---|---|---|---|---|
| 175 | Not replaced | 416 | Not replaced | 438 |
| 280 | 554 | 485 | 579 | 543 |
| 420 | 561 | 623 | 690 | 711 |
| 630 | 631 | 835 | 733 | 924 |

A needless change costs 70 ms at most, the bug's 420 ms are about even, and longer stalls gain. `LeaderStallTest.replacingAStalledLeaderCostsHardlyMoreThanWaiting` replaces the two expected failures of that class. The other two remain.
