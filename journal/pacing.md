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

## Why it is reverted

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

Next: pipeline tier 2 while the cluster is overloaded, and follow certificates otherwise. The SDK's change fails neither test.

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
