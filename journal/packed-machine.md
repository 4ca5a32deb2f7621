# 300 replicas on one machine

Each replica gets a tenth of a core. The first runs at 1,000 instructions/s collapsed: p50 49 s, and
about 400 saved a second. All figures are single runs, most on a machine that other work shared, so only
large differences mean anything.

## Where the CPU went

Unit costs predicted about 0.04 core for each replica. It took 0.11 to 0.2. A replica wakes about 100
times a second with cold caches, so plain Java code was 40% of the profile, BLS 22% and the kernel 12%,
with no hot spot. Compilation came on top: 4.6 s of C2 and 2 s of C1 for each replica, which is a minute
of the whole machine.

## Tried

| Change | Result | Kept |
|---|---|---|
| C1 only | Start of 50 replicas 19 s to 13 s; 12.5 to 9.7 cores under load. At 100 replicas, the first 20 to 25 s of 3,000/s went from p99 6.4 and 8.0 s to 1.6 s | Above 3 replicas a core |
| C2 for SHA-256 only, by compiler directives | No better than C1 only: other methods still run with profiling | No |
| `CompileThresholdScaling=0.05` | Interpreted samples 6% to 2%, but 1 s more compilation and a later recovery | No |
| Young generation of 2 or 8 MiB | Looked like a gain; it was a faster machine | No |
| Intervals of 450 ms instead of 300 and 400 | Still collapsed | No |
| Intervals of 900 ms, an empty proposal as soon as a certificate forms, and lazy relay and replies for empty proposals | With a longer bundle linger, no collapse: p50 3.3 s, p99 4.9 s, 27 cores | Yes |
| Native SHA-256 under C1, huge pages, a status at most every 50 ms | Together p50 2.7 s, p99 3.6 s, 26 cores; not measured apart | Yes |

Without the early empty proposal, each tier costs one and a half intervals. With it, a tier costs half an
interval and two round trips, so the interval can double at the same latency. It changes nothing where
the interval is shorter than a round trip.

## Wrong guess

We first blamed only the fixed cost of rounds. Part of the collapse was the protocol's own: a slow
machine made entry replicas time out and resend on several lanes, which multiplied signature checks. See
`overload.md`.

## Left

The first 25 s of load on 300 cold replicas still have latencies of up to 14 s, so a measurement needs a
warm-up run. The cluster holds about 30,000 connections, most of them left from the first view changes.

## 5,000/s within 2 s

Missed; [the earlier measurements](earlier-measurements.md) have the runs. At p99, latency is the linger, two intervals and
about 0.9 s of network and scheduling, so 2 s needs intervals of 400 ms. An estimate from unit costs at
that pace, in CPU ms per second and replica, of which about 100 are available:

| Part | ms/s |
|---|---|
| Ed25519 for 600 bundles/s, and replies | 28 |
| BLS, 10 ms a round | 25 |
| 2 MB/s in and out over TLS | 20 |
| 88 messages/s | 14 |
| Syncs and hashing | 9 |

That is 96 before any of the replica's own logic. A profile of 48 packed replicas in 12 lanes had no hot
spot: BLS 15%, Ed25519 10%, hashing through JNI 7%, and about 27% in TLS, the emulator and the event loop.

- **Statuses were stale.** `bench stages` showed 1.7 s in `ordering` at an interval of 960 ms. Statuses went
  with the votes, early in the interval, and the next block was cut from them. Where the interval exceeds two
  round trips, a replica now reports each round trip. No gain showed at 300 replicas (p99 3.24 s against the
  baseline's 3.25 s), and it was not measured apart.
- **The load generator starves.** At 5,000/s it spent 5.8 s in `linger` and 2.3 s in `verification`, and
  its send lag was 3 s. Each replica has its own session, and with Linux's autogroup scheduling the generator
  then gets the share of one replica. On three cores of its own its lag fell to 0.14 s, but the replicas
  collapsed on the remaining 29. Not tried: all replicas in one session.
- **Wrong guess.** `lab usage` once showed nearly idle replicas during a collapse, and we suspected the disk.
  The sample had been taken while the generator was still connecting its clients.

## A second attempt, without a gain

On `fb9567d` the cluster no longer collapsed: p99 was 3.1 s at 1,000/s, 5.5 s at 3,000/s and 8.2 s at 5,000/s. The
protocol thread took 47 ms/s at every rate, and the bulk thread 27 to 42, of about 107 that a replica has. A profile of 48
replicas on two cores was flat again: no Java method had 1%.

JVM options were compared within one lab, on groups of 36 or 42 replicas, at 1,500/s. Scheduling was changed for all
replicas during the same run. Values are the median CPU ms per second and replica, over 19 s.

| Change | ms/s |
|---|---|
| None, in two groups | 88, 87 |
| Netty's pooled allocator, without leak detection | 88 |
| Young generation of 64 MiB, of 4 MiB | 88, 91 |
| `CompileThresholdScaling=0.01` | 83 |
| `C1MaxInlineSize` of 80 with higher related limits, of 10 | 84, 99 |
| `SCHED_BATCH` with slices of 20 ms | 84 |
| Each replica pinned to four cores; with `SCHED_BATCH` | 85; 82 |
| Each replica's session at nice 19 | 76 |

With the last change and `SCHED_BATCH`, that lab then carried 5,000/s with p99 4.5 s. **Wrong guess:** we credited the
priority, and committed it with the larger inlining (`40c0c6b`). But that lab had been warm for 160 s. Three alternating
runs, with 46 s of earlier load:

| Figure | `ac5e7a4` | `40c0c6b` |
|---|---|---|
| p99 at 5,000/s | 4% unanswered, 7.2 s, 7.9 s | 4% unanswered, 7.5 s, 9.2 s |
| The generator's send lag, p99 | 3,314, 282, 318 ms | 4, 3, 3 ms |
| Compilation under that load, ms/s | 2.2, 2.4, 2.1 | 8.9, 6.6, 7.0 |
| `lab up` | 81, 63, 58 s | 93, 79, 87 s |
| Memory in use | 40 to 41 GiB | 48 to 49 GiB, after one more run |

The generator no longer starved, but its wait moved into `lane_commit` and `ordering`. Both changes were reverted.
They were not measured apart in these runs. A verifier kept for each Ed25519 key was no faster than initialising one
for each bundle: 33 to 50 µs against 36 to 44.

Not tried: locking the phases of the linger, the lanes and tier 2, so that an instruction waits for one interval
instead of two and a half. It cannot help while the work of one interval fills that interval.

## 1,000 processes no longer start

`97b3ad1` was ready after 330 s, in 105 GiB. `0ed4721` had committed nothing after 420 s, in 115 GiB. We blamed the
inlining, and then the lower priority, but `cd6cd32` without the first and `bc42dfb` without both failed too. The logs
of `cd6cd32` have about ten views of tier 2, 39,000 lost control connections and 11,000 handshake timeouts. So either view
changes outrun the new leader's 1,000 handshakes, or the machine is short of memory. The machine was not free for 1,000 again.

**Probable cause, from reading.** On `97b3ad1` a change of leader among 1,000 took 32 s, which the view timeout could grow
to. `df86d87` made validators complain as soon as their connection to the leader fails, and the transport counted its own
fixed timeouts as failures: 30 s for a handshake, and 11.6 s without an answer at this pace. No leader could then get more
time, and each successor began 999 new handshakes. That fits about 1,100 handshake timeouts per view. The transport now
reports only a connection that the peer closes or refuses.

**A small model did not confirm it.** 60 replicas on two cores have the same share of a core, but a leader has only 59
handshakes, and every variant started. Other work shared those cores.

| Code | Last round of tier 2 | `lab up`, s | PSS per replica, MiB |
|---|---|---|---|
| `97b3ad1` | 2 | 143 | 95 |
| `95965c7` | 3, 2, 2 | 166, 140, 158 | 99, 95, 96 |
| `95965c7` without the early complaint about a silent leader, our first guess | 2, 2 | 147, 150 | 96, 97 |
| Handshake timeout scaled to 2 s: `97b3ad1` | 2 | 161 | 101 |
| The same on `95965c7` | 3 | 188 | 109 |
| The same, reporting only refused connections | 4 | 183 | 111 |

Idle memory has hardly grown between the commits, while failing handshakes add 6 to 13 MiB to each replica. So the 115 to
119 GiB of the failed starts look like a consequence. `lab up` now requires 110 MiB for each replica.

### The measured cause

That guess was wrong too. We sampled the kernel's counters during a start of `f474319c`, on a quiet guest:

| After | Threads | Dials | Open connections | Memory in use |
|---|---|---|---|---|
| 61 s | 8,060 | 112,000 | 1,000 | 28 GB |
| 166 s | 19,761 | 1,293,000 | 19,000 | 69 GB |
| 294 s | 29,459 | 2,563,000 | 168,000 | 108 GB |

The launcher needed **over four minutes just to create the processes**, and the first replicas' timers ran all that time.
A stalled replica asks eight more witnesses each half timeout, and complains to ever more candidates. Alone, four such
replicas used 0.12 core each, four times their share. So the started replicas starved the starting ones, each slow answer
widened the search, and each new peer cost a TLS handshake. Memory was not the cause. Threads nearly were: Linux's
default `pid_max` is 32,768.

| Design | Result |
|---|---|
| Timers at an eighth of real time until the first commits | Ready after 307 s, with one view change, 631,000 dials and 127,000 connections |
| A sixteenth; two starting JVMs a core; CPU shares by role; longer timeouts | Failed on `4633b259`; see below |

A frozen clock was rejected without a trial: the transport drops a message that waits too long for its connection, and
nothing would send it again.

## Cold load on a packed cluster

With the first slow start, 300 processes got a linear ramp to 1,000/s in 17 s, from a generator at nice -15. The host stole
about 6% of the CPU. One run each:

| Design | Result |
|---|---|
| Independent timers | 53% unanswered; eight rounds of tier 2 |
| Lanes propose together by the wall clock, and tier 2 waits until it can order them all; a linger of a quarter interval | 58% unanswered |
| The same rounds, and clients seal their bundles a third of an interval before them | All saved, p99 24 s; at least ten rounds |

So all three collapsed before they were warm, and these runs say nothing about the alignment, which is not kept. The busiest
replica got 0.16 core: on a saturated machine a leader has little more than anyone's share. Hence the CPU shares by role.

1,000 processes on 256 cores (`694f106c`, 40 committees, intervals of 480 ms) used an eighth of the CPU when idle, and
replaced a killed leader in one view change. **A cold ramp tipped them over within 8 s, near 300/s, and they stayed down.**
Sockets on one host grew from 7,500 to 64,000, a full mesh: each new lane leader sends its roster to every member, and late
batches are fetched from random ones. Checking rosters and computing their relay plans took 18% of the replicas' CPU.

The timeouts of 1.25 s had allowed for the network, but not for a burst that delays every replica at once. `565ee11c` adds the
fan-out time to the round trip of such a cluster, commits with an early empty block at any size, and shortens the linger. With
20 committees and an exponential ramp it held at 6,000 sockets and p99 3.3 s. These changes were not measured apart, nor were the
connections that replicas now open to the next round's candidates. The price: a *paused* leader there costs about 5 s.

The miss is the kill itself: 1.8 s without a commit on top of a p99 of 2.2 s, and a fifth of the CPU to drain with. The
feedback through new connections remains, so an overload of such a cluster can probably still last. Not tried: sending a new
leader's roster through the relay tree only, and fetching only from connected peers.

## On `4633b259`

- **300 processes** no longer collapsed under a cold ramp, with CPU shares by role, longer timeouts and a gentler ramp. But the
  machine was saturated: p99 was 6.6 s, and 3.8 s at the end. The mean `lane_commit` was 0.9 s and `ordering` 1.7 s. That is worse than
  the 3.1 s of `bc42dfb`; the two were not run alternately, and the aligned rounds were not tried on a warm cluster.
- **1,000 processes** entered round 1 of tier 2, and were later all gone, as after `lab up` finds that one has exited. The logs
  were lost. Suspected, from reading: tier 2's leader now keeps four statuses of each member. At 40 lanes that is about 24 MB,
  beside 21 MB of other live objects and 1,000 connections, in a heap of 64 MiB.
- **Heaps of 160 MiB** (not kept) avoided the exit, but not the feedback. After 367 s there were four blocks, at least three
  rounds of view changes, 378,000 connections and 4 GB of available memory. An untested guess: the clocks speed up on commits,
  which begin at a quorum, while a third of the JVMs have yet to start. They should perhaps stay slow until all listen.

## After the redesign of the commit path

All figures are single runs on 32 cores.

**1,000 processes started,** in 241 s and 93 GiB, with 26,700 threads and no view change. Creating them took 124 s. The [prepared jars](fast-start.md) save
about 12 MiB in each. The aim of 64 GiB is out of reach for separate JVMs: an idle one has 30 MiB of heap, 25 MiB of written pages of the
ahead-of-time cache, 15 MiB from `malloc` and 8 MiB of code. A cache without linked classes saves only 4 MiB, and slows the start.

**300 cold processes collapse** under a step to 1,000/s, and so does `2df30fc`. Seconds 20 to 50 were measured, and receipts awaited for 15 s more.
In all but the first run the host took up to 30% of the CPU, so the rows cannot be ranked.

| Build | Saved, of 29,873 | Mean `lane_commit` | Also |
|---|---|---|---|
| Independent timers, intervals of 0.9 s | 21,127 | 3.8 s | |
| `2df30fc` | 5,015 | 5.8 s | |
| Aligned rounds of 1.5 s | 2,063 | 11.4 s | Syncs stalled for 8 s, and lanes changed leaders |
| Aligned rounds of 2 s | 5,777 | 10.8 s | The same |

Each run opened about 30,000 connections under load. Our reading is that the first load costs each replica about a second of linking and compilation, which is ten
seconds of the machine and outlasts the timeouts. Fetches, hedges and probes then add handshakes. The ramp with which the earlier figures were measured was not run again.

| Attempt, on 36 to 38 replicas and four cores | Result | Kept |
|---|---|---|
| Lanes and tier 2 propose at fixed phases of the wall clock | p99 3.1 s instead of 3.9 and 4.5 s, at intervals of 1.35 s. But 40 replicas at 0.9 s had 3.5 s without it | No |
| Also the clients, with longer intervals and lower priorities (`f07720a5`, `92bbd18c`) | p99 3.9 to 4.7 s, since whatever misses a phase waits a whole interval; and the collapses above | No; `e6cab13a` reverts it |
| Compiling the trained methods at the start | C1 still took 20 ms/s under load | No |
| Default compile thresholds, instead of a tenth | 74 instead of 84 ms/s in seconds 17 to 25, and 11 MiB less. [The opposite result](jvm-options.md) was from later seconds and shorter intervals | Yes |
| A status in each third of an interval, instead of every 50 ms | It had been 2.5% of the profile | Yes |
