# The voting path of tier 2

**Problem.** On 300 machines a round of tier 2 took 59 to 109 ms, against 46 ms of propagation, while over a core was idle. In series stood the leader's check of twelve lane certificates (7.5 ms),
each voter's check of them (7 to 10 ms) and its sync (4 to 6 ms). The checks also blocked the thread that casts a lane's votes. A third of a replica's messages were replies.

## What was built

| Change | Reason |
|---|---|
| Lane certificates are verified on their own thread, by a voter beside its sync | The two waits overlap, and a lane's vote no longer queues behind them |
| A leader verifies them on arrival, unless it is short of CPU | Building a block then takes no pairing. It costs more CPU than one batch for each block |
| A reply travels in the vote, and one committee's replies ahead of the order certificate | No further packet, and the receipt no longer waits for the entry replica's own committee. It also deleted the choice of the fastest repliers |

The core hands the shell a check and a callback, so the simulator runs the same code, with a random delay that lets either the check or the sync end first.
The certificates of the engine itself stay on the protocol thread: each takes 1 ms, and the next step needs its result.

**Safety.** No rule of `SafetyRules` changes, and the same votes leave. A vote that is stored and never sent only restricts its replica, like one that the network loses. Its lock is on `justify`, which was verified first.
New is that a stored block may have an invalid lane certificate. So a descendant inherits that verdict, and a restart checks uncertified blocks again. The planted bug `vote-before-cut-check` covers the order.

**What went wrong.** A vote that waited for its check could leave after the replica had answered a later view. That equals a delay in the network, but `NoConflictingVotes` is simpler for forbidding it, so such a vote is dropped.

## Each change

`simulate load --members 120 --committees 6 --load-mb-s 12`, seed 1, one run each. The simulator sends a slice's messages before it charges the signatures, so it cannot show what the overlap gains.

| Design | p50, ms | Worst second's p99 | Messages a second | A third paused: p50, worst second |
|---|---|---|---|---|
| Before | 378 | 524 | 971 | 643, 1,616 |
| Replies with votes, checks beside the sync | 380 | 528 | 656 | 652, 1,471 |
| Also commit votes | 377 | 505 | 772 | 646, 1,431 |

On real processes the gain is **not shown**. `benchmarks/fault-latency normal` ran 28 members at 10,000/s on a 32-core machine, twice for each design, in this order. Its host was busy during the first three runs.
The fourth had been warm for 45 s longer.

| Design | p50, ms | p99 | Ordering, mean | Cores | The guest's wait for the host, s |
|---|---|---|---|---|---|
| Before | 372 | 517 | 192 | 0.80 | 40 |
| As built | 488 | 720 | 255 | 0.80 | 87 |
| Before | 413 | 642 | 214 | 0.83 | 6 |
| As built | 310 | 398 | 162 | 0.56 | 3 |
| With commit votes | 307; 309 | 392; 448 | 153; 156 | 0.71; 0.74 | 1; 2 |

The cold starts of the second and third runs missed the 5 s of P4. Release 0.5.0 had a p99 of 429 to 470 ms and 0.75 core in three earlier runs.

**A saturated leader sends no reply sets** unless it has hubs or is packed. With them, a simulated overload of 100 slow machines had a goodput of 13 to 15 MB/s in three seeds, against 16 to 17 before. It is now 15 to 17.

## Where the fixed cost is now

A profile of `bench ingest --cores 2 --rate 120000 --bundle-instructions 30`, one run on a busy machine, has these cores: lane certificates 0.13, the protocol thread 0.15, of which 0.07 are BLS, and syncs 0.05, of which 0.02 are the mark.
Polls take 0.05 core in all, and no part of them stands out. So what remains of a block's cost is mostly pairings, at 0.56 ms for each lane certificate. Only fewer lanes, fewer blocks or another voting rule would halve it.

## Thread priorities: tried and not built

Four replicas and their load generator shared four cores at 20,000/s. A script changed the threads' scheduling every 5 s, in turn, for 16 measured seconds of each setting.

| Setting | p50, ms | Median second's p99 | Worst second's p99 |
|---|---|---|---|
| Default | 241 | 326 | 371 |
| Time slices of 0.3 ms for the protocol, sync and certificate threads | 243 | 324 | 347 |
| A nice value of 5 for verifiers, execution, reads, the scrub and the compilers | 242 | 319 | 344 |

The differences are within the noise. That does not cover a replica near its capacity, where the protocol thread waited 0.3 s of each second for a core.

## Commit votes in tier 2: built and rejected

Commit `e4bc991c` lets tier 2 commit like a lane, which deletes the pacer's window and the empty block. Both offline verifiers only compare the committed hash, so by their code they accept such a certificate.

- **It gains little once the checks are out of the series.** The second round then saves only a block's sequencing, and 6 to 9 ms in the runs above. A timer replaces the window, so blocks are rarer and wait longer.
- **Starting from the collectors' certificates does not help the tail.** By the network's delays, an eastern client would gain 23 ms, but an overseas one 2 ms, and p99 is overseas. It doubles the copies of votes, so it was not built.
- **It multiplies the leader's messages** from three to eight for each member and block. In an overload of 100 slow machines, goodput fell to 7.7 and 10.3 MB/s, where the test requires 14.4.
- **Recovery relies on the next block.** A follower's base for a plan and the import of an archive assumed that a commit certificate names a later block. About 35 tests failed.

## Not built

| Idea | Why not |
|---|---|
| `justify` joins the batch of lane certificates if a collector has certified the same statement | It saves half a pairing, 0.012 core. The lock and the recovery report would need a verified copy of it |
| Voters verify lane certificates before the block arrives | Most arrive with it or later, and batches of one cost twice as much |
| Two racing hubs in each group | Not tried. It doubles the messages of hubs and of the leader, which is what sank commit votes |
| Only the second vote waits for the check | An invalid block could be certified, and a view change extends the highest certificate |
