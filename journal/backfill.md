# Readiness and the rate of backfill

## Problem

Replacing four disks one at a time, each after `/readyz` had succeeded everywhere, lost 84% or more of the entries:
a replica was ready as soon as it had a snapshot. Backfill was limited to 32 MiB/s, below the log's peak rate.

`/readyz` now needs the whole history, since the published procedure waits for it; routing moved to `/servingz`. The same
experiment kept all 1,828 entries (1.8 GB, 26 to 36 s for each disk, on a busy machine). Both checks use the replica's own
time of its last commit, because a block's timestamp is the leader's.

## Rate

| Attempt | Result |
|---|---|
| Follow the spare CPU time, from 8 to 512 MiB/s | On a host that other programs saturated, 1.8 GB took over 60 s. The CPU load now never takes the rate below 32 MiB/s |
| The same, from 32 MiB/s | On 120 machines at 120,000 instructions/s, the worst second's p99 was 3.4 s when a crashed third returned and began to backfill |
| Also drop to 4 MiB/s when the replica lags or the cluster is overloaded | Three simulator tests failed: every snapshot follows a lag, so backfill started slowly even on a nearly idle log |
| Drop by twice the log's rate instead | Chosen. Not yet measured on real machines |

Pipelined requests were rejected on paper: they need a new message, and queue more on a link that carries live
batches. Preferring the fastest source gets most of the gain where there are near peers. Its effect was not measured alone.

In the simulator (14 replicas, 250 Mbit/s, a log of 2 MB/s, windows of 4 s, no CPU limit), the others' p99 was 441 to 444 ms
when healthy, 438 to 477 ms during a backfill at 4 MiB/s, and 443 to 445 ms when only the links limited it, at 12 times
the log's rate. Before the lanes were rewritten, one window at 4 MiB/s had 791 ms against 429 ms. The cause was not found.

## Serving

In that run on 120 machines, a returning third drew 95 to 120 MB/s from each healthy replica, five lanes stalled, and p99
reached 14 s. The budget for lagging peers now follows the log's rate, and a request over it is refused at once.

The simulator (120 members, capacity 300 MB/s, spread 40%, `pause:even`, one seed) does not reproduce that collapse, so it
shows little. Runs with a capacity of 240 MB/s did not finish in a heap of 4.7 GB.

| After the return | Before | After |
|---|---|---|
| Worst second's p99 | 2,501 ms | 2,405 ms |
| Highest typical CPU load | 74% | 63% |
| p50 is back below 700 ms after | 7 s | 11 s |
