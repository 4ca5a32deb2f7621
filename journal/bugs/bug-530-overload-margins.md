# Bug 530: 100 overloaded members narrowly miss their targets

**Found by** `FlowControlTest`. **Fixed** by the [third attempt](#third-attempt). It was a regression: all seven runs passed before the credits, the view timer and the pipelined blocks.

100 simulated members have CPU for about 16 MB/s. The targets are a goodput of 14.4 MB/s, and a p99 of 2 s for members within their share.

| Load, seed | Goodput, MB/s | Fair p99, ms | Leaders deposed |
|---|---|---|---|
| Twice the capacity, 1 | **14.38** | 1,595 | 0 |
| Five times, 1 | 15.6 | 1,734 | 0 |
| Five times, 2 | 15.7 | 1,872 | 0 |
| Five times, 3 | 16.7 | **2,023** | 0 |
| Five times, 4 | 17.8 | 1,358 | 0 |
| Five times, 5 | 16.7 | **2,167** | 3 |
| Five times, 6 | 14.7 | 1,747 | 0 |

**Cause, as far as traced.** A batch needs about 0.8 s to its order here, which nearly fills the order window. The simulator also pauses machines for up to 0.7 s.
In a trace of seed 3 on a nearly equal build, most late bundles of fair members came from one event, in which tier 2 left two lanes out for about 1.5 s.
The other two runs were not traced. Which seeds miss changes with every small edit.

**Tried.** Letting the order window grow during a stall raised goodput by about 2 MB/s, and was kept. Also leaving stalls out of the rate met the goodput in all seven runs, but
missed the p99 in five. Twice the burst allowance, with a shorter order horizon, gave a p99 of 2.4 to 2.6 s.

**Tests.** `FlowControlTest.overloadCostsNoThroughputAndFairMembersSkipTheBacklog`.

## Second attempt

The figures above are those before it. Each figure below is one simulated run on an intermediate build, and nearly equal builds differ by up to 1 MB/s.

**Traced.** In seed 5 a leader paused. Its successor started above the capacity while all members resent, reported its own late certificate, and was deposed.
Members just within their share also lost all priority at once when their balance reached zero.

| Change | Result |
|---|---|
| A leader tells its committee of an overload. Its successor starts lower and omits that report. Weights fall gradually, and an idle flow keeps a head start | Seed 5: fair p99 from 2,247 to 1,827 ms, one leader deposed instead of three. Not measured apart |
| Two batches fill the vote window in an overload | Fair p99 1,236 to 1,711 ms in all seven runs, at 14.3 to 17.3 MB/s. Committees of four at 20 Mbit/s fell from 1.48 to 1.14 MB/s, so only large ones do it |
| With it, an order window a quarter larger | The three weakest runs: 14.3, 15.4 and 14.7 to 16.3, 16.0 and 14.9 MB/s |
| No hedge while tier 2 stalls | A split of 28 members drained in 2.1 and 3.3 s, against 2.7 and 3.3 s |
| Without an overload, a view starts at 2.5 times the load | No gain in splits of 14 and 48 members, whose busiest machines are out of CPU |
| Not kept: hedging a stream that waits for credit into a quicker lane | 14.5 instead of 16.0 MB/s. Limited to lanes that do not throttle, it changed nothing beside one slow leader. See the commit "Try hedging a queued stream into a quicker lane" |
| Not kept: a smaller bundle preempts a demand only if that gains a timeout | Four censoring leaders cost 6.3 and 3.6 s, against 4.4 and 3.8 s |
| Pace and credit follow the order window's reserve, since slow first blocks after a power cut had lowered them | Not measured |

**Result.** On that attempt's final build, in the order of the first table, goodput is 15.5, 16.0, **14.1**, 16.4, 17.2, 16.0 and 14.9 MB/s, and the fair p99 is 1,752, 1,747, 1,823, **2,004**,
1,449, 1,640 and 1,738 ms. The two misses were not traced. On real processes (`overload/links-20`, eight replicas on four shared cores, one run each) goodput went from
3,587 to 3,795/s, the quiet p99 from 1,997 to 1,566 ms, and failovers from 5 to 1. Leaders deposed went from 1 to 2, both after a gap of a whole timeout between commits, which was not traced.

## Third attempt

The first two attempts tuned the windows. This one traced the misses message by message, and found that the windows were not the cause.

| Trace | Cause | Change |
|---|---|---|
| Seed 3: a relay paused for 0.6 s, and all four lanes then waited a second longer for their order, for 2.5 s | Tier 2's leader, whose CPU is always nearly full, fetched 29 batches that were only queued, one of them from three peers. Pushes of large batches are 150 to 200 ms apart, so the repair delay of 150 ms expired without any fault | In an overload the repair delay starts doubled |
| Twice the capacity: two pauses, after which one lane ran at two thirds of its rate for 2 s | 16 validators fetched late batches from their leader. Its answers made the next batches late | In an overload a validator does not ask its leader first |
| Links of 20 Mbit/s: a timeout without a commit | Validators refused correct batches | [Bug 830](bug-830-vote-refused-below-the-root.md) |

Each cell is one simulated run on `cdcb553b` with the changes named, as goodput in MB/s and fair p99 in ms. Each column includes the kept changes before it.

| Load, seed | Before | Bug 830 and the repair delay | The leader is spared |
|---|---|---|---|
| Twice, 1 | 15.5, 1,752 | **14.3**, 1,614 | 16.9, 1,799 |
| Five times, 2 | **14.1**, 1,823 | 16.4, 1,405 | 17.0, 1,347 |
| Five times, 3 | 16.4, **2,004** | 16.1, 1,615 | 16.3, 1,843 |
| Five times, 6 | 14.9, 1,738 | 15.5, 1,602 | 15.5, 1,635 |

| Tried on the middle column, and not kept | Result |
|---|---|
| Restoring 90% of the earlier order rate at the first timely batch | No change in two runs |
| A vote window 15% or 30% larger | 16.4 and 13.9 MB/s at twice the capacity, and 15.6 with seed 6. That is noise, and keeping the first would only have picked a lucky run |
| No shortened request timeouts in an overload | 16.5, 16.5 and 15.1 MB/s with seeds 2, 3 and 6. No gain, and a forged overload notice would have helped withholding relays |

[Stress results](../../docs/reference/stress.md#results) has the figures of real processes. They still show an occasional deposed leader or moved client, which was not traced.

## Slow machines

`FlowControlTest.overloadOfSlowMachinesDeposesNoLeader` gives 28 simulated members of 20 MB/s five times their sustainable load for 20 s. Seeds 1 to 6 deposed seven correct leaders, and their timeout votes were traced.
Three had paused. **Four were lane leaders that lagged behind tier 2**, and missed an inclusion deadline. That had two reasons.

| The leader saw | Its validators saw | Change |
|---|---|---|
| A full order window, with 1 to 2 MB unordered | A nearly empty one, which excuses nothing | A waiting demand allows one batch in each third of a timeout, up to three windows |
| A gap before the demanded bundle | Its predecessor ordered | More than `f` equal demands close the gap |

**Wrong guess:** the first trace showed only the window. Once that was open, the same leaders fell for the gap, so neither change gains much alone.

| Build | Seeds | Correct leaders deposed | Mean goodput, MB/s |
|---|---|---|---|
| Before | 1 to 12 | 12 | 4.03 |
| The window alone | | 10 | 4.07 |
| The gap alone | | 12 | 3.94 |
| Both | | 5 | 3.96 |
| Before | 13 to 24 | 7 | 4.56 |
| Both | | 5 | 4.47 |

No validator's timer was changed, so a lying leader gains nothing. The goodput of a seed ranges from 2.2 to 5.8 MB/s. Its mean fell by 2%, perhaps because a slow leader now stays. Real processes were not measured.

| Rejected on paper | Why |
|---|---|
| Only demanded bundles may exceed the window | A lying validator could take most of the lane |
| One demand closes a gap | A lying validator could fill batches with bundles that the log drops |

**Tests.** `FlowControlTest.aLaneLeaderThatLagsBehindTierTwoIsNotDeposed`, whose seeds deposed two leaders and one before. `DemandWindowTest` and `BundleQueueTest` check the bounds.

## Open

`overloadOfSlowMachinesDeposesNoLeader` is still expected to fail. Of the ten leaders that 24 seeds depose, nine had paused for 0.34 to 0.68 s, which is [bug 1191](bug-1191-one-stall-deposes-a-leader.md).
One was a leader of tier 2 that missed the order deadline, which was not traced further. The causes on real processes need not be these.
