# Bug 530: 100 overloaded members narrowly miss their targets

**Found by** `FlowControlTest`. **Open.** It is a regression: all seven runs passed before the credits, the view timer and the pipelined blocks.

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

**Tests.** The three expected failures of `FlowControlTest` that name this bug.
