# Bug 56: overload feeds itself

**Found by** the project's own journal ([congestion collapse](../congestion-collapse.md), [fault runs](../fault-runs.md)). **Fixed** by [credits](../credits.md), also on real processes. The rules below are gone.

## Slow links: the loop of fetches

**How it showed.** All figures here are simulated. 16 members in 4 lanes have links of 7 Mbit/s, and are offered 0.2 MB/s. On `fff5327`, p99 was still
above 10 s half a minute after a split of 10 s, and 23 to 50 honest leaders had been deposed (seeds 1 to 3).

**Causes.**

1. *The start.* Each lane assumes 2.5 MB/s, and a light load never lowers that guess. Four lanes thus send the backlog at eleven times the link's
   rate. In the traced run, the estimates took 15 s to fall to what the links carry. Leaders have no queue meanwhile, so they send no overload notice, and get no slack.
2. *The loop.* Pushes wait about 2 s in the relays' uplinks, which exceeds the repair timeouts. Their receivers fetch them, and the answers share those
   uplinks. Fetches carried as many bytes as pushes. The repair budget only delays a fetch, and committed batches were served without regard to it.

**Fix,** of the loop. A replica whose pushes wait for over a round trip refuses requests for batches, unless it leads their lane. Only its own pushes renew that state,
and it lapses within two target delays, so it cannot keep a stopped log from resuming.

| Seeds 1 to 6, for 60 s after the split | Before | After |
|---|---|---|
| p99 back within 2 s | One seed, after 54 s | All, after 22 to 53 s |
| Duplicate bytes, of those stored | 57 to 141% | 22 to 41% |
| Honest leaders deposed | 21 to 90 | 15 to 27 |

**Attempts that were not kept,** with three or six seeds, for 30 s after the split:

| Attempt | Result |
|---|---|
| An initial rate of 0.1 MB/s, and a floor of 0.03 instead of 0.25 | Recovered in 6 to 16 s, which confirms the first cause. Every fast cluster would then meet its first backlog with 1/25 of the window; [overload](../overload.md) found that even half of it misses the 5 s |
| A floor of 0.05 MB/s alone | No gain |
| Repair timeouts that double, up to eightfold, while duplicates exceed a quarter | No seed recovered |
| The congestion limit may fall to the measured load, instead of half the assumed rate | No seed recovered |
| The same, with timeouts that grow by the queue delay, which also counts as overload | One of three recovered |
| With the fix: only the highest measured rate counts while there is a queue | No gain over the fix |
| With the fix: a queue discards the guess for good, and the floor is 0.05 MB/s | Four of six recovered. One stalled connection would do the same to a fast cluster |
| All of these, except the grown timeouts, and a vote window that starts at 0.1 MB/s | Five of six recovered |

**Cost.** A request to a congested peer costs its sender a round trip.

## Slow links: the start

Each lane now also keeps a *measured rate*: the same estimate without the initial guess. The guess still sets the pace of a fast cluster.
Each row adds to those above it. The figures are for seeds 1 to 3, and the split itself accounts for two or three leader changes.

| Change | Worst second, s | Leader changes |
|---|---|---|
| The fix above | 21, 16, 14 | 25, 20, 15 |
| The vote window starts from the measured rate. Queues lower the rate that validators demand | 13, 14, 10 | 14, 11, 8 |
| Queues replace the guess in all windows and budgets. A long backlog gets no burst allowance | 17, 15, 11 | 8, 8, 7 |
| Notices are [withdrawn](bug-195-stale-overload-notice.md). Validators [never demand the guess at once](bug-63-unexplained-collapses.md). Twice the grace after an outage | 15, 16, 10 | 7, 6, 3 |
| A replica whose pushes queue does not call a lane failed, since each move had batched a bundle twice. Lost bundles are probed for. A large bundle is paid for with a pause | 15, 16, 9 | 4, 5, 3 |
| While nothing is ordered, a lane stops at its measured window. The other half had fetched 1 MB each after the split, twice on average | 8, 10, 9 | 2, 2, 3 |

With the final rules, p99 is back within 2 s after 5 to 13 s, instead of 22 to 53 s (nine seeds). Duplicates are 9 to 16%.

| Not kept | Why |
|---|---|
| The relays' reports alone replace the guess at their leader | Delaying liars feigned them, and `LyingLeadersTest` rose to 6.5 s. The leader's own votes must be late too |
| A floor of 0.1 MB/s | No gain beside the other changes. A leader that was short of CPU fell to a third of its goodput |
| Overload slack for tier 2 | Unnecessary after the last row, and liars could claim it |
| Charging late pushes to the repair budget; waiting for a slow answer that still progresses | No gain |

## Five times the capacity

100 members have CPU for 16 MB/s, and are offered 80. The targets are a goodput of 14.4 MB/s, and a p99 of 2 s for members within their share.

| Cause | Fix |
|---|---|
| From 85% of its CPU on, a leader cut its vote window by a quarter. It then idled for a tenth of the time | An eighth. With no cut, the fair p99 of seed 1 was 1.9 to 2.0 s in three runs of four |
| Tier 2's leader spent about half of its CPU on ten blocks a second, and fell behind on batches. Lanes looked stalled, and streams moved 308 times in one run, which saved 10.5 MB/s | A busy leader proposes less often |
| Whenever a notice lapsed, every stream sent half a lane window: 104 MB in one second | A backlog of over two target delays gets no burst allowance |
| Two streams of a member stayed on one lane, and shared one fair share there | The one that is not at home returns |

Seeds 1 to 6 now save 15.3 to 16.0 MB/s, with a fair p99 of 1.88, 1.51, 1.61, 1.43, 1.59 and 2.01 s. That tail belongs to members at about 90% of their share, on the
slowest lane. More burst credit made it worse, and starved the busiest members until an honest leader was deposed.

A later trace agreed: the late bundles belonged to members just within their share, and waited up to 1.9 s at the two slower leaders. Their small bundles also paid 25% for
the signature, where full ones paid 6%. A bundle of 8 KiB or more now uses only its bytes of the share. The six seeds then have 1.89, 1.41, 1.42, 1.42, 1.44 and 1.96 s.
That is within the variation between builds, so no gain is proven, and other seeds may exceed 2 s.

## Tests and cost

`SlowLinkTest.backlogIsNotSustainedByDuplicates` and `.backlogOfASplitDrainsWithoutALoopOfLeaders`; `FlowControlTest.overloadCostsNoThroughputAndFairMembersSkipTheBacklog`.

A view's first burst after a light load waits a few round trips for its vote window. When the load and delaying liars start together, the worst member's p99 is
2.6 to 4.1 s instead of 1.5 to 2.4 s (28 members, six seeds). A busy leader of tier 2 adds up to 0.1 s to a commit.
Nothing was measured on real processes, so the [overloads of disks and links](../fault-runs.md#overload-on-an-earlier-build) may still miss their targets.
