# Measurements of releases 0.1.0 to 0.3.0 on one machine

The manual held these figures until release 0.4.0 replaced the code that they describe. They are from KVM guests with 32 vCPUs of AMD EPYC and 125 GiB, which ran nothing else
unless stated. Each section names its commit.

## One replica

```sh
./tierlog bench ingest --warm-up-s 12 --duration-s 15
```

Commit `bc42dfb`; 4 cores, bundles of 100, 1,000,000 accounts, a scripted cluster of 300. The CPU time
includes TLS in both directions, the relay of one lane, and all certificates.

| Run | Instructions/s | Cores used | CPU µs per instruction | Relayed B per instruction | Live heap before, after |
|---|---|---|---|---|---|
| 1 | 1,487,660 | 3.35 | 2.25 | 166 | 55, 46 MB |
| 2 | 1,366,078 | 3.42 | 2.50 | 201 | 55, 58 MB |
| 3 | 1,380,597 | 3.38 | 2.45 | 182 | 52, 45 MB |
| `--rate 1000000`, commit `cd6cd32` | 999,987 | 2.73 | 2.73 | 438 | 67, 73 MB |

At its highest rate the replica **relays less than half** of its share, which its receivers would have to pull.
At 1,000,000/s it relays all of it.

Of about 2.4 µs, verification takes 1.05 (SHA-256, Ed25519), the bulk threads 0.6, execution 0.3, the protocol
thread 0.2 and the sync thread 0.1. Four full cores would give 1.65 million a second.

In a run of 80 s and 91 million instructions (commit `a9cf3c6`), the live heap at steps of 15 s was 112, 161, 116,
111, 110 and 127 MB, always in 491,000 to 509,000 objects.

At the headline load, a replica of two cores uses 0.80 of a core (one run, commit `0ed4721`):

```sh
./tierlog bench ingest --cores 2 --rate 120000 --bundle-instructions 20 --warm-up-s 35 --duration-s 10
```

## 300 processes

```sh
./tierlog lab up --dir lab --members 300 --network networks/continental.json
./tierlog bench --lab lab --rate 1000 --duration-s 50 --drain-s 10
./tierlog bench --lab lab --rate 5000 --duration-s 15 --drain-s 10
```

The tag `baseline` (`f566d86`) and commit `bc42dfb` ran alternately, three times each. The baseline has no
`--warm-up-s`, so neither has a warm-up. Unanswered instructions had no receipt 10 s after the last row.

| Figure | `baseline` | `bc42dfb` | Ratio of medians |
|---|---|---|---|
| `lab up`, s | 55, 60, 58 | 68, 72, 71 | 1.22 |
| 1,000/s: p99 of the last 10 s, s | 3.34, 3.38, 3.47 | 3.02, 3.23, 3.16 | 0.93 |
| 1,000/s: p99 of the whole cold run, s | 8.1, 11.4, 7.9 | 11.0, 12.3, 11.8 | 1.45 |
| 5,000/s: p50, s | 6.9, 6.5, 6.3 | 4.9, 5.9, 7.4 | 0.91 |
| 5,000/s: p99, s; **the target is 2** | 15.1, 11.0, 11.2 | 8.4, 9.9, 26% unanswered | 0.89 |

So the warm cluster is slightly faster than the baseline, and the cold one slower. At 3,000/s, p99 was 5.5 s (one
run of 15 s after a warm-up, commit `fb9567d`).

On `4633b259`, `lab up` took 90 s. A trace then rose exponentially to 1,000/s in 38 s, and seconds 50 to 80 were measured
(one run). Everything was saved without a view change of tier 2, with p50 3.9 s and **p99 6.6 s**. Latency was still falling:
p99 was 3.8 s in the last 5 s.

## Growth with the membership

```sh
./tierlog lab up --dir lab --members N --network networks/continental.json --cores-per-replica 0.032 \
  --aot-cache --jvm-option=-XX:TieredStopAtLevel=1 --jvm-option=-Dtierlog.lab.nativeDigests=true
./tierlog bench --lab lab --rate 100 --duration-s 38 &
sleep 20; ./tierlog lab usage --dir lab --duration-s 18
```

Every size has the pace that 1,000 processes need, with intervals of 3 s. Values are the mean over the
replicas, with the busiest one in brackets. Single runs on cold JVMs, commit `1e1bd3f`. The last row is
from the run of `97b3ad1` in the next section, since 1,000 processes collapse at 100/s.

| Members | Rate | Cores | Sent messages/s | Sent kB/s |
|---|---|---|---|---|
| 25 | 100/s | 0.023 (0.039) | 17 (54) | 44 (1,034) |
| 100 | 100/s | 0.026 (0.043) | 17 (124) | 53 (352) |
| 300 | 100/s | 0.033 (0.075) | 22 (410) | 50 (509) |
| 1,000 | 10/s | 0.028 (0.118) | 22 (402) | 16 (1,252) |

The mean cost of a replica hardly grows. The busiest replica's messages grow with the membership, because
tier 2's leader addresses everyone; at 1,000 its rounds were slower than the interval.

## 1,000 processes on 256 cores

Commit `565ee11c`, one run on 32 VMs of eight cores with real continental delays and 0.01% loss. Their processors may differ in
speed, and a network tunnel takes about 0.4 core of each. Every host ran 31 or 32 replicas and one shard of the generator,
as described for [several hosts](../docs/reference/lab.md#several-hosts):

```sh
./tierlog lab init --dir lab --hosts hosts.txt --members 1000 --network networks/continental.json \
  --committees 20 --cores-per-replica 0.18
```

**Neither of the last two options is the default.** A trace rose exponentially from 3/s to 1,000/s in 65 s of an 80 s
warm-up. Tier 2's leader was killed 110 s into the 160 s that were measured.

| Figure | Result |
|---|---|
| Saved | All 160,256 |
| p50, p99, greatest latency | 1.6 s, **3.3 s**, 5.8 s |
| p99 of a second without the fault | 1.9 to 2.9 s |
| Longest commit gap | 1.8 s, with one view change |
| Idle CPU of the median host | 21% |
| `check history` | **Fails P4:** some instructions from just before the kill took over 5 s. Its other verdicts were not recorded |

On commit `694f106c`, which had shorter timeouts, the default of 40 committees with a linear ramp of 25 s saturated the
hosts. That cluster saved almost nothing until it was stopped 85 s later.

## Beside BFT-SMaRt

```sh
taskset -c 0-15 ./tierlog lab up --dir lab --members 16
taskset -c 16-31 ./tierlog bench --lab lab --rate 80000 --warm-up-s 15 --duration-s 10
```

Both systems ran alternately over loopback, with the replicas on 16 cores and the clients on the other 16.
**A test suite shared the guest, and the clients' cores in particular,** so the figures are rough. tierlog is
commit `6e28d14`, at one fixed rate that is not its maximum.

BFT-SMaRt is commit `681cec8c`, with TLS but no client signatures, no disk and no execution, and batches of up to
8,192 requests or 4 MB. Its asynchronous clients kept a fixed number of requests outstanding, and waited for
f + 1 replies; 8 to 12 s were measured after a warm-up. Its settings were not tuned further.

| Replicas | System | Instructions/s and p99, each run |
|---|---|---|
| 16 | tierlog | 80,000 at 0.68 s; 80,000 at 1.23 s |
| 16 | BFT-SMaRt, 32 clients with 400 requests each | 9,262 at 0.61 s; 15,705 at 1.02 s |
| 16 | BFT-SMaRt, 8 clients with 16 requests of 100 instructions each | 133,175 at 0.18 s; 78,037 at 0.27 s |
| 100 | tierlog | Offered 13,000, and collapsed: 69% unanswered |
| 100 | BFT-SMaRt, 8 clients with 400 requests each | 957 at 4.8 s; 976 at 8.9 s |

On a quiet guest, with the same cores, 100 tierlog replicas carried 8,000/s with p99 1.8 s and 14,000/s with
p99 2.4 s, and collapsed at 20,000/s (one run of 20 s each, commit `9dabbc7`). The peer was not run there.

## Against one committee

```sh
sed 's/: 2000/: 100/' networks/continental.json > capped.json     # 100 Mbit/s for each replica
taskset -c 0-28 ./tierlog lab up --dir lab --members 100 --committees K --network capped.json
taskset -c 29-31 ./tierlog bench --lab lab --rate R --warm-up-s 10 --duration-s 10
```

The two layouts ran alternately on commit `0ed4721`, and both spread large batches through a tree. Rates rose on
one lab; steps after the first had 3 s of warm-up.

| Committees | Rate | p99 of each run |
|---|---|---|
| 1 | 1,000/s | 86% unanswered, 2.17 s, 2.03 s |
| 1 | 2,000/s | 3% unanswered, 11.7 s, 10.9 s |
| 4 | 3,000/s | 1.90 s, 1.59 s, 1.57 s |
| 4 | 4,500/s | 2.23 s, 2.55 s, 2.13 s |
| 4 | 6,000/s | 6.99 s, 5.97 s, 5.01 s |

At a median p99 of 2.2 s, four committees carry **about 4.5 times** the rate of one.

## Against the baseline

The tag `baseline` (`f566d86`) and `4633b259` ran alternately, three times each, on the continental network. The baseline has no
`--warm-up-s`, so an earlier `bench` warmed the replicas, and each measured run had a cold generator.

| Lab | Warm-up | Measured run |
|---|---|---|
| 16 replicas | 4 s at 20/s | 10 s at 20/s |
| 12 replicas, 3 committees | 7 s at 40,000/s | 16 s at 120,000/s, with a send lag p99 of 30 to 320 ms |
| 28 replicas, 4 committees | 9 s at 10,000/s | 20 s at 20,000/s, and 8 s for receipts. `crash leader:top_layer` at 3 s for 1 s; `pause third:even` at 14 s for 5 s |

| Figure, ms | `baseline` | `4633b259` |
|---|---|---|
| 20/s: p50 | 662, 476, 482 | 343, 338, 333 |
| 20/s: p99 | 759, 569, 568 | 422, 433, 419 |
| 120,000/s: p50 | 530, 550, 551 | 331, 353, 319 |
| 120,000/s: p99 | 1,135, 833, 734 | 541, 527, 721 |
| Faults: p50 | 2,384, 1,349, 1,025 | 6,930, 1,274, 1,935 |
| Faults: p99 of the first 10 s | 3,703, 2,433, 2,425 | **19,808, 6,230, 9,814** |
| Faults: p99 | 1.0% unanswered, 2.8% unanswered, 2,853 | 19,612, 6,156, 9,339; all saved |

**Through the leader's crash, `4633b259` was slower than the baseline in every run.** The cause was not traced. During the fault runs
the virtual CPUs spent 16 to 32% of their time waiting for the host, and send lag p99 reached 0.9 s.

## Overload against the baseline

16 replicas, pinned as beside BFT-SMaRt, on a quiet guest, with no warm-up: 20 s at 70,000/s, and then 10 s at 130,000/s, which
overloads both. The tag `baseline` and commit `bc42dfb` ran alternately, with `--drain-s 10`.

| Figure, three runs | `baseline` | `bc42dfb` | Ratio of medians |
|---|---|---|---|
| 70,000/s: p99 of the last 10 s, ms | Stalled, 587, 485 | 375, 381, 386 | 0.65 |
| 70,000/s: p99 of the whole cold run, ms | 93% unanswered, 3,129, 2,204 | 1,957, 1,705, 1,958 | 0.63 |
| 130,000/s: saved/s | 0, 70,711, 40,690 | 85,877, 92,906, 99,770 | 2.3 |

The baseline stalled in two of its runs, which sets the last ratio. Against its best run, the ratio is 1.3.

## Client calls

Commit `bc42dfb`, with four replicas over loopback.

The range of three runs:

| Operation | One at a time, median | In bulk, instructions/s |
|---|---|---|
| Submit 400 B | 135 ms | 129,000-137,000 |
| Submit 2.5 KB | 135-136 ms | 24,600-25,700 |
| Submit 256 KB | 134-135 ms | 250-261 |
| Submit, until another member's follower has it too | 135 ms | |
| Retry a saved instruction | 11-14 ms | 45,000-53,000 |
| Read a range of 1 entry | 5-6 ms | |
| Read a range of 1,000 entries | 7-9 ms | 96,000-138,000 |
| Catch up with a follower, 375,000 entries | | 438,000-460,000 |
| Look up an identifier | 5 ms | 882-970, with 64 in flight |
| Look up an absent identifier | 5 ms | |

## One busy member, on several machines

```sh
./tierlog bench --lab lab --busy-rate 150000 --rate 50000 --warm-up-s 26 --duration-s 17 --shard I/8 --start-at T
./tierlog bench --lab lab --busy-rate 90000 --rate 20000 --fifo --warm-up-s 36 --duration-s 16 --shard I/8 --start-at T
```

Member 0 sends 400 B instructions through one client. Each row is one run on 35 four-core VMs in five lanes, with the
delays and loss of the continental network. [Performance](../docs/performance.md) describes such a lab.

| Member 0 | Result |
|---|---|
| 150,000/s | p50 494 ms and p99 802 ms for its generator, with a send lag of 1 ms |
| One FIFO stream, rising to 90,000/s | p99 0.6 s while passing 60,000/s. **It carries 70,000 to 84,000/s at most** |

A FIFO stream uses one lane, whose few relays then upload every byte to all replicas: 240 MB/s each in that run.
The other limits are computed, for a latency of 0.6 s. `journal/pacing.md` has the runs behind the CPU costs.

| Limit | Instructions/s |
|---|---|
| The entry replica's submit thread, 1.7 µs each | 600,000 |
| The client's default buffer of 128 MiB | 420,000 |
| The client's event loop, 2.9 to 3.6 µs each | 280,000 to 340,000 |
| One FIFO stream's window: 8 MiB until its batch returns to the entry replica, at 0.2 s | 95,000 |
