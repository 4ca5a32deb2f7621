# Submit failover

This design was replaced by [credits and hedges](client-credits.md).

## Problem

On 300 machines, with a third paused, the busiest member's generator sent 1.2 of its 14.5 MB/s for 8 s. Reading the SDK
gave three causes, each added earlier for a good reason:

| Rule | Added against | Effect with a paused entry replica |
|---|---|---|
| A stall starts after 1.5 resend timeouts | Hedging before the entry replica has tried another lane | 3.2 s pass before anything happens |
| No hedge while candidates report a stalled log | Duplicates after a split | The paused third had also stalled tier 2, for 6 s |
| A hedge sends 64 KiB plus twice the recent results, after a slow start, and is replaced each round | Duplicates in overload | It needs several commits to reach the member's rate, and restarts meanwhile |

The common root is that lateness was the only signal, and it cannot tell a dead replica from a slow log.

## Options

| Option | Verdict |
|---|---|
| Heartbeats on the Submit call | Not built. They change the API: a gRPC client that expects a result in each response would break |
| HTTP/2 keepalive | Not built. The server permits one ping a second |
| `GetStatus` as a ping, while bundles wait | Chosen. It costs 10 calls a second for an active client and needs no server change |
| A canary bundle through a second replica, and a move if that wins | Not built. A censor still reports the receipt, and is nearer, so the winner says nothing |
| Move the whole window if a candidate calls the log normal | Chosen |

Hedges, their rounds and their window, slow start, the choice of a winner and forgiveness are gone. What remains is one
call, three reasons to leave it (silent, no result, late results), a backoff for the last, and the return.

## Results

`simulate load --members 60 --committees 6 --load-mb-s 36`, seed 1, with the protocol of release 0.1.0:

| Fault | Worst second's p99 | Bytes submitted in the worst second |
|---|---|---|
| The busiest member's replica paused | 0.93 s; about 0.7 s in other seconds | 45 MB of 36 |
| A third paused, with every leader and that replica | 2.8 s | 61 MB of 36 |

The simulator's copy of the old client had given 4.1 s and 191 MB of 48 for the second row at 120 members. The sizes
differ, and connections were not yet opened in advance, so that is not this change's gain alone.

The first version returned to the member's own replica after one healthy probe. When 18 paused replicas resumed, clients
moved 56 times in 2 s, while those replicas were saturated by catching up. A client now waits for 6 healthy probes, or 30
if it is busy. That change was not measured by itself.

Two more changes followed on the redesigned protocol:

| Change | Scenario, seed 1 | Before | After |
|---|---|---|---|
| Late results count after two timeouts, not one. Candidates called the log normal while it still drained | `pause:even`, 120 members: moves in seconds 3 to 5; worst second at the return | 70; 2.5 s | 4; 1.3 s |
| Leave a late replica that lags by 0.5 s, also in overload | `overload_2x`, 60 members: p99 from the commit to the receipt | 2.4 s | 0.44 s, with other capacity options |

Repeating the whole window was wrong for slow links: 40 MiB are 16 s of 20 Mbit/s. Repeats now follow the rate of results. Unlike
the old hedge's limit, this one applies to a call that keeps all traffic, and to no bundle that is sent for the first time.

On 120 machines the busiest member drained its backlog after a split at a flat 30 MB/s, on an idle cluster. Two guesses:

| Guess | Change | Result |
|---|---|---|
| The window outgrows the 48 MiB that a replica holds for another member, which causes refusals | It grows only at the own replica | Simulated split at 60 members, seed 2: a fifth fewer bytes submitted in the tail, the same latency. The simulator has no such ceiling |
| After two moves the client was on a replica 66 ms away, and HTTP/2 flow control bound it. Nearer ones carried 40 to 49 MB/s | Two of every three candidates are near, not only the first two | Not measured by itself |

## Limits

- A lying candidate can report a normal log during an overload, and so attract a late client. The backoff bounds that to
  one window in eight timeouts, while bundles get results.
- Each censoring entry replica in a row costs one resend timeout, the first from its last result. A busy client that has never had a result needs one
  commit more, because its repeats start at 1 MiB: 7.3 s behind three censors, where the unlimited move stayed under 7 s.
- The lab's censor spares the clients of liars, so `censor third:busiest` censors member 1, whose own replica is usually honest.
  Only `SubmitFailoverTest` has a busy client behind censoring entry replicas.
