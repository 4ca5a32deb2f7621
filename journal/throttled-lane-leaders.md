# Throttled lane leaders

With every leader's upload cut to a tenth, the worst second's p99 was 2.9 s on 120 real machines. A paused leader is silent and is replaced after 0.4 s. A throttled one still sends
keepalives, and stayed for 0.8 s. The backlog was then twice as large, took as long again to drain, and made clients and entry replicas hedge, which added to it.

Figures are **simulated**: `simulate load --members 120 --committees 6 --warm-up-s 5 --duration-s 6 --recovery-s 0 --fault throttle_upload:leaders`.

| Option | Worst second's p99 from seed 1 on, ms |
|---|---|
| Before | 2,203, 2,022 |
| The successor starts with a full reserve | 2,341, against 2,381 on that earlier build. The machines, at 96% of their CPU, limit the drain |
| Validators time a body from its header | Not built. A full vote window delays bodies by 0.3 s in every overload |
| **The leader resigns when its delivery rate falls below a third** | 1,637, 1,612, 1,445 |

Only the leader can tell its own link from faulty hubs, because the first vote of any validator is enough for it. An overload delays that vote too, but keeps the rate.
Lanes now change leaders after 0.45 s. What remains above 1.5 s belongs mostly to members whose own replica is throttled, and whose clients leave it after about 1.1 s.

**Real processes have not confirmed the gain.** One shortened run of `bench stress fault/leaders-throttled` (28 replicas on 32 cores) had a worst second of 2,118 ms, where earlier builds had 1.7 to 2.1 s.
It was not traced. Its generator lagged by 128 ms, and its normal p99 was 819 ms instead of the usual 500 to 600. Tier 2 has no hubs at that size, so its throttled leader does not resign.
