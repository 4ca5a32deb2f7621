# Bug 74: the packed lab's regression since 0.3.0 (traced, partly fixed)

**Found by** the project's own measurements. After a split, 100 members at 500/s waited 8.5 to 15 s or collapsed on `45cf79e3`, and 3 to 4 s on `2df30fc`.
300 members collapsed under a ramp. [The earlier entry](bug-74-packed-lab.md) has the failed starts.

**Result.** The ramp's collapse is fixed: see [the second attempt](../packed-lab-feedback.md), and [the third](../packed-lab-restart.md) for the power cut, which kept no change. That wait is 20 to 26 s, and 13 to 18 s under 0.3.0. Some splits still miss the 5 s.
This entry is the first attempt, after which the ramp still collapsed.

All runs had a guest with 32 vCPUs of AMD EPYC to themselves, and the continental network. Its host had other tenants. *Withheld* is the time for which the vCPUs waited for the host.

## Causes

Nothing was bisected. We compared CPU by thread, messages and leader changes on both releases, and then switched each suspect in one build with temporary counters.

| Cause | Since | Evidence | Fix |
|---|---|---|---|
| Packed JVMs have the default compile thresholds, so code that runs once in a round stays interpreted | `92bbd18c` | Before the split, 76 to 79% of the machine is busy, against 64 to 66% on `2df30fc`. With the old option it is 63 to 66%. Saturation is at about 95%, so the CPU for a backlog had nearly halved | `JvmSizing` has `-XX:CompileThresholdScaling=0.1` again |
| A lane's windows take a late round for a queue. On a saturated machine rounds are late because of their fixed cost, so smaller batches only lower the throughput | Presumably the credits, `d340c54f` | Under the ramp, most batches were cut at the limit, and lanes proposed 75 to 160 bundles a second, where the load needs 280. The least vote window is 22 small bundles, and late commits lower it to 6 | In a packed lab, `Pacer` multiplies its least windows by the lane interval over 50 ms, and the credit pool is at least two least vote windows |
| The first leader after an outage has no more time than any other | `74a7b979` deleted [that allowance](bug-72-recovery-after-outages.md) and its test | In all three runs of `45cf79e3`, one to three correct lane leaders were deposed for a late commit, 1.3 to 1.6 s after the healing. Their bundles were then sent again. `2df30fc` deposed none | After four base timeouts without progress, `ViewTimer` gives the next leader three for its first commit. The time for silence is unchanged. This applies to every cluster |

## The split

A copy of the scenario with only the split; the longest wait after the healing. With seeds 1 to 3, `2df30fc` took 4.1, 3.8 and 3.9 s, and `45cf79e3` 7.0, 9.2 and 6.9 s.
The rows are single runs with seed 2, on `cdcc3e9f` with counters, so differences of a second mean little.

| Lower thresholds | Least windows | Time for the first commit | Withheld | Lane leaders deposed | Wait, s |
|---|---|---|---|---|---|
| | | | 2% | 0 | 6.1 |
| Yes | | | 8% | 3 | 6.8 |
| | | Four timeouts in every round | 3% | 0 | 8.1 |
| | 20 times, and the least credit too | | 1% | 1 | 5.0 |
| | The same | Four timeouts | 3% | 0 | 6.1 |
| Yes | The same | Four timeouts | 0% | 0 | 3.8 |
| Yes | | As in the fix | 0% | 0 | 4.4 |
| Yes | As in the fix | As in the fix | 0% | 0 | 4.5 |

So the windows of the fix gain nothing here, and the longer timeout gains nothing by itself. The CPU that is left for the backlog matters most.

The whole scenario, a split of 10 s and then a power cut of 3 s, in three alternating runs. Everything was saved, and only P4 was violated:

| | `2df30fc` | The fix, on `61b7438b` |
|---|---|---|
| Split, s | 4.0, 3.8, 4.1 | 4.3, 4.8, **5.4** |
| Power cut, s | 17.5, 15.9, 17.4 | **21.8, 20.7, 21.3** |

The power cut was not traced.

## The ramp

[The ramp on 300 processes](../../docs/reference/performance-one-machine.md#300-processes). Single runs with seed 1 and the counters, with nothing withheld:

| Lower thresholds | Larger least windows | Saved, of 29,903 | p99 of each 10 s, in s |
|---|---|---|---|
| | | 14,369 | Unbounded |
| Yes | | 25,013 | 8.1, 15.9, unbounded |
| | Yes | All | 38.3, 30.1, 21.4 |
| Yes | Yes | All | 6.1, 4.2, 3.6 |

**Wrong guess:** we took the last row for the end of the collapse. Three alternating runs without counters, with seeds 1 to 3, did not confirm it:

| | `45cf79e3` | The fix |
|---|---|---|
| Saved, of 29,903 | All (p99 34 s), 9,567, 1,159 | **6,599, 52, 3,495** |
| Withheld, of the whole run | 1%, 3%, 13% | 2%, 7%, 6% |

The host's load changed too much between runs to rank the builds, and they do not exclude that the fix is worse when CPU is withheld. `2df30fc` was not run beside them.
They do show that a few percent less CPU still keeps the log down. The ramp alone takes 97 to 99% of the machine from its 30th second on, in every variant.

## The feedback that remains

These steps are from the counters of the three bad single runs. That each causes the next is our reading; none was switched off.

1. Bundles wait, and entry replicas hedge them: up to 227 a second, of a load of 280. Up to 215 a second are also escalated to a whole committee.
2. A packed lab has no full mesh, so these copies need new connections. Dials rose from about 200 a second to 2,000 and 3,600, each with a TLS handshake.
3. Clients time out and leave their own replicas, until nearly all bundles arrive at other members'. Submitted bundles rose to 500 a second, of the same instructions.

No leader changed in those runs. In the good run there was next to no hedge, and about 1% of the bundles came to another member's replica.

**Not tried:** no escalation, and no hedge that needs a new connection, while the replica's own queue delay shows a shortage of CPU; a client that stays with its replica while that commits blocks; a larger least credit, which the best split had.
Late commits still lower the least windows to a quarter. In the test's model, votes of 2.5 s with an order delay of 12 s therefore still leave a backlog. We kept that rule for packed labs that are overloaded with bytes.

## Other wrong guesses

- Fetches and duplicate batches. The first bad ramp had under one fetch a second, and after a split the lanes proposed about as many bundles as were ordered.
- A window alone. In a model with a constant load the reserve hid the fault; it shows only when the load and the delays rise together.

## Tests

Each failed without its fix. None runs processes, so none covers the collapse itself.

- `JvmSizingTest` only pins the option.
- `PackedWindowsTest` runs one lane whose delays do not depend on a batch's size. Without the fix it queues 3.6 and 4.6 MB, against a limit of 0.25.
- `ViewTimerTest.onlyTheFirstLeaderAfterAnOutageGetsThreeTimeoutsUnlessItIsSilent`.

## Cost

A liar that leads first after an outage can stall for two more base timeouts. The lower thresholds cost [11 MiB in each packed replica](../packed-machine.md), which is 11 GiB for 1,000;
that start was not run again. A packed lab that is overloaded with large instructions gets larger batches; not measured. Neither were 28 members at 10,000/s.
