# Remedies for slow failovers that were not kept

**Problem.** `TimeBoundTest` misses its bounds against twins, against throttled leaders ([bug 73](bugs/bug-73-latency-against-liars.md)) and after a split
([bug 72](bugs/bug-72-recovery-after-outages.md)). [The last seconds of a failover](failover-tails.md) had left several remedies untried. **None of those below was kept, and both bugs stay open.**

**Method.** The scenario of `TimeBoundTest` at `69b25e6e`: 14 simulated members in 2 lanes, at 6 of 50 MB/s. Rows with 28 members have 4 lanes, at 8 of 100 MB/s.
Each change was measured alone, from seed 1 on. A figure is the mean over the seeds of the worst second's p99, in ms. Seeds differ by up to 4 s, so a difference of 0.2 s means little.

## Against twins and throttled leaders

| Change | Fault | Members | Seeds | Before | After |
|---|---|---|---|---|---|
| No round after the first prefers the leader region | `twin:even` | 14 | 6 | 3,152 | 3,409 |
| | | 28 | 6 | 2,908 | 2,759 |
| | `throttle_upload:leaders` | 14 | 6 | 2,318 | 2,575 |
| A successor's first commit earns it two timeouts | `twin:even` | 14 | 20 | 2,700 | 2,695 |
| | | 28 | 6 | 2,908 | 2,908 |
| | `throttle_upload:leaders` | 14 | 6 | 2,318 | 2,365 |
| A bundle without a batch is hedged while tier 2 stalls, until that is an outage | `twin:even` | 14 | 20 | 2,700 | 2,692 |
| | | 28 | 21 | 2,797 | 2,708 |
| | `throttle_upload:leaders` | 14 | 6 | 2,318 | 2,318 |
| Tier 2's leader resigns for a slow link without hubs too | `throttle_upload:leaders` | 14 | 20 | 2,235 | **1,759** |

- **The first two remedies answer a series of failed leaders, which these sizes hardly have.** With 14 members, tier 2's first successor stayed in five of six traced runs against twins.
  They are therefore not refuted for 120 machines whose leader region lies. The first would need a new protocol version.
- **Wrong guess:** hedging during a stall looked like a gain of 0.4 s on the first six seeds with 28 members. It was better in only 12 of all 21.
- **Twins cost most after the leader changes.** In those six runs, tier 2 and one lane had new leaders after 0.8 s. The busiest replica's CPU was then 70 to 100% busy for seconds,
  and 12 to 26% of the bytes were duplicates. Which hedges caused them was not traced.

## A throttled leader of tier 2 without hubs

The lanes replace their throttled leaders after 0.4 to 0.8 s, but tier 2 only after 1.3 to 2.2 s, because `UplinkMonitor` acts only with hubs. Commit `75c1b321` removes that limit, and `a73393c6` reverts it.

| Variant | Seeds 1 to 6 | Why not |
|---|---|---|
| Unchanged | 2,318 | |
| The rule for hubs as it is | 1,812 | On paper: in a small cluster, one liar near the leader can vote early and then late, and so make a correct leader resign |
| That, with a threshold of a whole round trip | 2,177 | Little gain |
| Each validator's delay is compared with its own minimum | 1,962 | It deposed a correct leader on real processes |
| That, but not while the leader's protocol thread is busy (`75c1b321`) | 1,962 | The same |

With the last two, 4 of 20 seeds miss the 2 s instead of 12, so the test would still fail. The simulator showed no cost: without a fault, against twins and at five times the capacity, six seeds each gave the same figures as before.

Real processes did. Seven replicas ran at 2,000/s on the emulated continental network, on five cores of a saturated machine. In most runs they shared those with simulations.

| Build | Runs | Alarms without a throttled link |
|---|---|---|
| Unchanged | 2 | No resignation |
| Each validator's own minimum | 3 | One resignation, of the first leader |
| `75c1b321` | 1 | One resignation in round 1, which a rival view may also have caused |
| That, but only logging its alarms | 4 | One, at a queue delay of 3.4 ms, where busy is 4 ms. One run also throttled the leader, and logged a second alarm then |

All three came in the first seconds of the load, while the JVMs were cold and validators also found commits late. **A late vote does not show whose fault it is,** and the leader's own queue delay does not tell either.
A further attempt needs evidence from the link itself, such as the transport's unsent bytes, which `Network` does not report.

## After an outage

| Change | Fault | Before | After | Without the three busiest members |
|---|---|---|---|---|
| Queue weights are only the members' usual shares, which approximates oldest first | `split` | 11,196 | 11,601 | 7,773 to 10,865 |
| | `cut_power` | 4,542 | 4,702 | 2,996 to 4,000 |
| A leader's rates do not fall in its first 3.5 s | `split` | 11,196 | 11,345 | 7,773 to 7,150 |
| | `cut_power` | 4,542 | 4,492 | 2,996 to 2,982 |

All have six seeds. A run ends 12 s after the healing, and what is unsaved then counts as 12 s, so the figures for `split` are lower bounds.

**The order of service is not the limit of that test.** In the second second after the healing, the log saves 6.2 to 8.5 MB, and the busiest replica's CPU is over 90% busy. The backlog of 60 MB needs 12 MB/s even if no new
instruction is served. The simulator has no cold JVMs, so the last two rows say nothing about the [rate that falls on real processes](fast-start.md).

## Not tried

- Strict order of age, and keeping clients from moving to one replica after a power cut.
- Skipping absent members as an epoch's first leaders ([bug 801](bugs/bug-801-late-recovery-on-slow-networks.md)). All replicas would have to agree on who is absent, so the boundary would have to name them.
  A first leader that refuses connections is already replaced at once, and a silent one within a timeout.
