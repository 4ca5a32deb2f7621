# Pacing, and one busy member

Process runs are on a 32-vCPU AMD EPYC guest that ran nothing else, with `networks/continental.json` unless stated.
"The variant" is `10fa8ba9` and `50a30d41`, which `0eda4205` reverts. It was measured on earlier bases than those commits have.

## The problem

At 20/s on 16 replicas, p50 is about 390 ms. Four rounds of votes at 48 ms and the hops to and from the leaders need
about 250. The rest is processing and three timers: the linger, the lane interval and the block interval.

## Tried

Simulated p50 in ms, one seed. Each row includes those above it. The simulated client always lingers.

| Change | 16 members, 1 MB/s | 120 members, 48 MB/s |
|---|---|---|
| None | 449 | 513 |
| Tier 2 proposes on each certificate, at most once per lane interval, and never pipelines | 424 | Not run |
| A leader may send three proposals at once after a pause | 409 | 503 |
| Hubs linger 5 ms instead of 15; not in the variant | | 496 |

`50a30d41` gives the SDK the same token bucket; its own gain was not measured. With processes at 20/s, alternately, p50
was 395, 392 and 383 ms before and **336, 348 and 344 ms** with the variant. At 120 members a round through the hubs
already takes 90 ms of the 100 ms interval, so there is little to gain.

## Why the variant was reverted

`FlowControlTest` requires a goodput of 14.4 MB/s under overload. With its seed:

| Version | MB/s |
|---|---|
| Fixed timers | 14.56 |
| The variant | 13.00 |
| Without bursts | 12.32 |
| With the earlier retransmission timeout | 13.03 |
| With one block per block interval, still not pipelined | 13.28 |
| Bursts only | 14.30 |

- The loss goes with tier 2 not pipelining. The mechanism was not traced, and one seed is weak evidence: before
  `887130de`, three seeds gave both versions the same goodput to within 1 MB/s.
- At first a lane earned burst credit while its window was full, and replicas sent about a tenth more messages. The variant
  forbids bursts while a queue remains.
- With the variant, `nextEpochRestoresASuspendedLane` finds two conclusive seeds of ten, and needs three. No run violates its property.

## Kept: early proposals while there is spare capacity

The variant replaced the timers. Now they stay, and a leader only adds proposals while its CPU load is under 60% and no lane
has a queue. An overloaded cluster thus behaves as before, and `FlowControlTest` passes unchanged. So does the other test, but
trivially: only the load simulator models CPU, so the seeded campaign and the liars' simulations never propose early.
With early proposals forced on, 200 seeds of the campaign held every invariant.

We timed the rounds on 35 four-core VMs with the continental delays, at 120,000/s, with hubs forced on. A round of tier 2 took
74 ms for 46 ms of network. Building the block took 4, checking it 4 and the sync 3. A hub checked the block *before* its copies
left, because the flush followed the poll, and then lingered for up to 15 ms.

| 35 VMs, 120,000/s, one run of 16 s each | p50, ms | p99, ms |
|---|---|---|
| Five lanes, hubs, before | 472 | 656; about 600 in most seconds |
| The same with early proposals, the flush before the poll and a hub linger of 5 ms | 414 | 530 |
| Eight lanes, no hubs, `95965c7`; from the traced sample | 448 (mean) | 628 |
| Eight lanes, no hubs, `cf9b653f` | 375 | 496 |
| Eight lanes, hubs, `bd778c0c` | 466 | 711 |

In the last run, three committees of four or five had leaders outside the leader region, one of them overseas.

Each change's own gain, by switching off only that one:

| Change | Measured as | Without | With |
|---|---|---|---|
| Early proposals | p50 at 20/s, 16 cold processes, three runs on a noisy host | 359, 367, 351 | 343, 347, 343 |
| | Simulated p50, 120 members, 48 MB/s | 523 | 489 |
| The SDK's bursts of three bundles | p50 at 20/s | 379, 365, 392 | 343, 347, 343 |
| The flush before the poll | p50 at 20/s, where there is no hub: **no gain** | 341, 338, 343 | 343, 347, 343 |
| ... together with the hub's linger | A round through hubs on the VMs, ms | 74.5 | 70.4 |
| The hub's linger of 5 ms | Simulated p50 and worst second's p99 | 496, 707 | 489, 668 |
| Pairings on three cores | 12 certificates on a busy guest, ms | 8.1, 7.0, 7.5 | 4.7, 4.0, 4.2 |

On the VMs the parallel pairings gain less: 4.4 ms for eight lanes, against 3.5 ms for five on one core. The bundle linger of 25 ms
was not measured apart. The price of it all is CPU that was idle: the median VM used 1.85 cores instead of 1.5.

**Tried and dropped: a second status in each round.** Voters near the leader vote early, so their statuses are the oldest when the
next block is cut. On the VMs, 12% of the lane tips were cut short for want of statuses, and 40% in the last run above. One more status
25 ms after each vote lowered the simulated p99 of the wait for a block from 116 to 97 ms, but changed neither the total nor p50 at 20/s.

**Hubs are optional up to 150 members.** On 120 VMs a round through the hubs took 93 ms, and p50 was still 490 ms. The parameters do not record
the cores, so the leader decides by its spare capacity, and returns to hubs under load. Simulated p50 at 120 members, one seed, fell from 493 to 467 ms,
and from 859 to 798 with a third crashed. The worst second's p99 was the same through that crash, and rose from 662 to 712 ms without a fault.

**Not built.**

- Two blocks in flight through the hubs would save about 20 ms, and double the pairings.
- Forwarding a batch before all of it has arrived: a lane's round with data takes only 3 to 9 ms longer than its commit round.
- 250 ms at 20/s needs one round fewer, since four rounds of 54 ms and the two hops already take that long. Tier 2 would have to
  order batches that their lane may still abandon.

## One busy member

Single runs of the variant, or of its base where stated.

| Replicas, lanes | Offered | Result |
|---|---|---|
| 8, 2; no delay | 250,000/s | p99 322 ms. The client's event loop used 0.72 core, and the submit thread 0.41 |
| 12, 3 | 150,000/s | p99 556 ms |
| 8, 2 | 150,000/s | p99 2.1 s; 1.1 s on the base. 200,000/s (base) and 250,000/s fell to 109,000/s |
| 16, 4 | 150,000/s | Fell behind |
| 16, 4 | 200,000/s | p99 1.8 s once. Four runs with other settings fell behind. The replicas write 1.3 GB/s to one disk |
| 8, 2; one stream | 100,000/s | Carried 83,000 to 90,000/s. The excess waited before the lane's leader |

| Guess | Test | Result |
|---|---|---|
| The Submit call's window of 4 requests | 64 | No gain |
| The generator's G1 pauses, up to 250 ms | ZGC | With a pre-touched heap, send lag fell to 6 ms and the rate did not rise. Without, lag reached 1.8 s |
| The disk | A lab in `/dev/shm` | No steady gain, with up to 20% system time |

Reading the generator showed that it drained a backlog at 205,000 rows a second at most; `de88147c` raises that.

Two runs settled at 154,000/s after a stall, with idle CPU. That matches the 48 MiB that a replica holds for another member,
at 0.7 s, so the client had probably moved. This was not confirmed.

### On 35 VMs

| Run | Result | Cause |
|---|---|---|
| 150,000/s beside 100,000/s | Held for 15 s, then fell to 115,000/s | The entry replica [paused for its collector](jvm-options.md#the-collector-of-a-machines-only-replica), and the client moved. That cluster also carried little more than the total |
| 150,000/s beside 50,000/s, parallel collector | p99 802 ms | |
| 250,000/s beside 10,000/s, after a ramp of 17 s from cold | 155,000/s | Two lanes had a queue at 130,000/s, and the client moved |

That confirms the guess above: at another member's replica the client forwarded a steady 62 MB/s, which is its window of 40 MiB. That window now
grows to 80 MiB, which was not run on the VMs. In the last run the client also returned once, with its backlog, and left again after 2 s.

Bundles of 64 KiB made the busiest members send about half of all signatures at high rates. They now grow with the bytes that await receipts. By
calculation that saves 0.1 core at 400,000/s; it was not measured apart from the shorter linger, which adds small bundles.
