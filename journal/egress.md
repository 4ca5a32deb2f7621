# One scheduler for the upload

## Problem

Four followers on each replica raised the submitters' p99 from 0.7 s to [8 to 14 s](stress-baseline.md). The API counted calls and not bytes. Backfill had a rate that was
derived from a fixed 128 MiB/s, whatever the link. [The manual](../docs/internals/egress.md) describes the result.

## Options

| Option | Verdict |
|---|---|
| Priority queues in front of the sockets | On paper: the queue is in the kernel or in a router, so they would always be empty |
| `TCP_INFO`'s round trip as the signal | On paper: it omits the send buffer, and ends at a proxy or tunnel |
| A rate for background traffic only, by delay | On paper: a batch delays its own probe by 40 ms at 100 Mbit/s, so the target would have to depend on the load |
| A rate for all traffic, which only background transfers obey | Chosen. Pages pause behind a batch for as long as it needs, and the model says how much of a probe's delay is expected |
| Also pacing batches behind votes | Not built. A wrong estimate would then slow the log, and liars influence the estimate |

## The controller

The figures are from `EgressSchedulerTest`: a FIFO link of 100 Mbit/s, of which batches take 30%.

| Version | Spare capacity used | Longest queue, steady | After the link drops to a quarter |
|---|---|---|---|
| Raise every 100 ms, lower by 5 to 30% on delay | 76% | 326 ms | It diverged: answers came ever later, and it rose in between |
| Raise only after a probe has shown the last change. Add a found queue to the model, which drains it | 100% | 59 ms | 5.1 s |
| Only the least share while all answers are overdue | 100% | 62 ms | 1.8 s |

The lab's links are fair queues, in which the followers' own backlog delays no probe. Only batches slow down, by a bounded factor, so the target must be low. One run
each of `traffic/followers` on 16 quiet cores, with a normal p99 of 0.6 s:

| Target delay | Other constants | p99 | Followers' part of the spare bandwidth | Failovers |
|---|---|---|---|---|
| 45 ms | Start at 6 MB/s | 918 ms | 82% | 2 |
| 25 ms | | 1,241 ms | 76% | 4 |
| 25 ms | Start at 6 MB/s, half the decrease | 853 ms | 84% | 0 |
| 12 ms | | 761 ms | 87% | 0 |

**Wrong guess.** A full page was taken as a sign that the estimate limits the sender. In those runs it reached 107 MB/s on a link of 12.5 MB/s, whose socket buffers were the
real limit. It now rises only while 95% of it is used. Followers also got their own connection, since a backlog that the scheduler cannot see must not hold up receipts.

**Slow start cost a replay.** At 25% a step, a distant replica's first answers of 8 MiB waited up to 0.8 s, and it lost ground on a log of 24 MB/s (`CatchUpLoadTest`).
The estimate now doubles while probes arrive far ahead of the model.

## Results

Seeds 1 to 3, with credits, on 14 and 10 quiet cores. No run had a failover or deposed a leader. The host was busy during the first pair.

| Build | `traffic/followers`: p99 over normal, ms | Followers' part | `traffic/small-bundles`: p99 over normal, ms |
|---|---|---|---|
| Before the doubling | 720/481, 563/455, 557/461 | 83, 91, 89% | 689/569, 511/515, 495/448 |
| With it, and [a linger of 10 ms](bundle-signatures.md) | 527/443, 527/434, 500/425 | 84, 86, 87% | 567/487, 512/462, 464/424 |

## What stays

`BackfillPacer` protects the receiver's CPU and download, which a sender's scheduler cannot see. The byte budgets of `ReadQueue` bound the disk reads of faulty peers.
