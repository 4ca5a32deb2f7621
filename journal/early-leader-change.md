# Finding a dead or slow leader early

## Problem

On 300 machines a paused leader of tier 2 stopped the log for 0.7 s. Half of that was the silence limit, and the timeout certificate then needed every live validator, also the farthest.
Leaders on hosts that withheld over 1.4 cores [kept their lanes](where-the-time-goes.md), because they missed no deadline. Two monitors of the leader's uplink had 156 lines.

## Design

[The engine's page](../docs/internals/consensus.md#timeouts) has the rules: the age of keepalives, the lag of the leader's timers, a majority of timeout votes, and slow candidates last.
No voting rule changed. The Spin model already lets a validator enter any view at any time, so it covers any number of timeout votes.

## What each change gains alone

`simulate load --members 28 --committees 4 --load-mb-s 4 --fault pause:even`, with the new relay. The mean over eight seeds of the worst second's p99, in ms. Seeds differ by 900 ms, so the majority's gain is within the noise.

| Build | Worst second |
|---|---|
| **Age limit of 238 ms, and a majority** | **1,567** |
| The earlier limit of 358 ms | 1,705 |
| A quorum instead of the majority | 1,607 |
| A limit of 159 ms | 1,437 |

**`simulate load` overstates the detection by 200 ms.** It runs each replica in slices of 8 ms, which the engine reads as a lag of 6 ms, and a lag widens the age limit. The table's builds have that rule switched off; with it, the first row is 1,724.
We noticed this late. The simulated overloads below are therefore evidence only for a limit of 438 ms, and not for the rule that yields it. The slices should not count as lag, and the pace may then make the rule needless.

The gains are small. Before that rule and the new relay, a crash, which is noticed at once, cost only about 170 ms less than a pause. The rest is the slower rounds of a bare quorum, and the bundles that are sent again.
The shortest limit was not taken, since a stall of a quarter timeout then deposes a leader, which `LeaderStallTest` forbids.

| Fault, six seeds, before that rule and the spare lanes | Release 0.5.0 | Keepalives and a majority, no uplink monitors | With the first vote instead of them |
|---|---|---|---|
| `pause:leaders` | 1,060 | 958 | |
| `throttle_upload:leaders` after 7 s of load | 1,535 | 1,417 | **1,077** |
| The same after 4 s | 1,547 | 2,228 | Not run |

In a view's first 5 s a lane's leader reports no slow link, since it drains a backlog. A link that fails just then is found only by the commit timer, which is a loss against the release.

Under `throttle_cpu:leaders` the age never reaches its limit, since a leader stops for only 18 ms at a time. The lag replaces all five leaders within 1.2 to 2.5 s, in the simulator.

## Real processes

`benchmarks/fault-latency` on a quiet 32-core machine: 28 members at 10,000/s, three runs each. The build had this change, the pace and two lanes in use, but neither the new relay nor the shorter voting path.
The release's runs were on another such machine, and did not alternate with these. The figures therefore show the three changes together.

| Row | Release 0.5.0 | This build | Target |
|---|---|---|---|
| `third/pause`, worst second in ms | 1,375, 1,375, 1,520 | 1,152, 1,156, 1,236 | 1,500; aim for 1,000 |
| `third/stall` | 2,067, 1,732, 2,189 | **1,824**, 1,342, **2,094** | 1,800 |
| `slow-leaders`, times the normal p99 | 1.9 in one similar run | 1.11, 0.96, 1.22 | 1.25 |
| `round-trips`, p99 in ms | | 983, 911, 917, with no leader change | Leader changes end |

- The 0.96 is too good, since that run's normal p99 was still 500 ms. While the old leaders were throttled, p99 was 470 to 500 ms in all three runs, against about 400 without a fault.
- With stalls on every host of a bare quorum, each round waits for the stalled one: the median was 0.7 to 0.9 s throughout. The worst seconds were not at the first leader change.
- **One run missed P4 in its warm-up.** 1,911 instructions from the first seconds of load on cold JVMs took over 5 s; the first few took 5.3 to 5.7 s. It was not traced. That run had 79 timeout votes for a high lag, and 13 for inclusion deadlines.
  With 40 cold replicas on four cores, the lag caused 158 of 350 timeout votes. The tolerated lag has since grown by the pace, which was not measured again.
- **Cold JVMs,** one run of eight replicas on four busy cores at 500/s. After a power cut each engine changed its leader once, as it must. But the *first load* of the new cluster cost tier 2 two leaders and a lane three, mostly for late commits.
  The threefold limits last only for 6 s after a restart, and the pace needs about a second of probes. That may be what missed P4 above.

## What failed

| Attempt | Result |
|---|---|
| The age alone, for throttled links | Keepalives overtake batches on a fair queue, so lanes took 1.1 to 2.0 s |
| A keepalive to every validator in each interval, and a fixed age limit | Goodput in an overload of 100 members fell from 16 MB/s to between 10 and 14. Saturated leaders' keepalives were 200 to 350 ms old, so they were deposed. Busy leaders now send half as many, and a validator's own lag widens its limit |
| Keeping a timeout vote for two timeouts | Two late commits 0.7 s apart added up to a quorum |
| Assembling the certificate in every poll | The message fuzzer never ended. We infer that a corrupted committee had certified the last possible round, which cannot end, so each poll asked for another. The votes are now used once |
| A candidate that sees no fault itself assembles no quorum, except for a transfer | Tried on six seeds of an overload of slow machines. One of the two seeds that a test pins kept its lane leaders, but three seeds still lost some. Not kept. In one trace a leader committed no block for four timeouts, installed a snapshot 26 blocks ahead, and so had to resign |
| A majority with hubs | Rejected on paper. 99 liars need 52 correct validators, and lying hubs serve 67 |
| A majority with any certificate of the round, which is not stored | Rejected on paper. After a power cut, those who had entered the next round could not prove it to the rest, and neither side would have a quorum. The commit is stored with the timeout votes |
| **Keeping the leaders through a split** | Slower. See below |

## Leaders after an outage

We expected the leader changes at a split's end to delay the recovery. The first attempt ignored timeout votes for a while after a new voter had appeared. It kept few leaders, since the
first certificate from the other side ended the outage before the votes were counted. An upper bound was then measured with a build that never ends a round.

| `--load-mb-s 12 --fault split`, six seeds | Worst second after the healing, ms |
|---|---|
| No leader changes | 3,239 (2,875 to 3,443) |
| A quorum ends a round | 2,983 (2,523 to 3,577) |
| A majority does | **2,700** (2,307 to 3,065) |

We infer that an old leader's windows have collapsed, and that it waits for its retransmission timer, while a new one starts with a reserve. That was not traced. Nothing was kept.
After a power cut a leader cannot stay, because it may have forgotten a proposal of its view.

## Not built

- **A first proposal that is also the claim.** It would save a round trip, about 0.1 s in the traces, and changes a voting rule.
- **One short deadline for each tier.** `delay_work` therefore still costs about 4.5 s.
- **Refusing to vote under protocol versions 1 to 4.** The engine has no gate of those versions. The live ones are in `TermStart`, `BlockRules`, `LaneValidator`, `RecoveryPlan`, `WriterElection`, `GenerationGate`, `PendingBundle`, `TransferOptions` and `KeyGenerator`.
  The larger job is the tests: `ReleasedCluster`, `LabUpgradeTest` and the simulations that set an earlier version make their old data by running it, and would need stored data instead.
