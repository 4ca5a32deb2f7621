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

## Commit votes in tier 2: built and rejected

Commit `e4bc991c` lets tier 2 commit like a lane, which deletes the pacer's window and the empty block. Both offline verifiers only compare the committed hash, so by their code they accept such a certificate.

- **It gains little once the checks are out of the series.** The second round then saves only a block's sequencing. A timer replaces the window, so blocks are rarer and wait longer.
- **Starting from the collectors' certificates does not help the tail.** By the network's delays, an eastern client would gain 23 ms, but an overseas one 2 ms, and p99 is overseas. It doubles the copies of votes, so it was not built.
- **It multiplies the leader's messages** from three to eight for each member and block. In an overload of 100 slow machines, goodput fell to 7.7 and 10.3 MB/s, where the test requires 14.4.
- **Recovery relies on the next block.** A follower's base for a plan and the import of an archive assumed that a commit certificate names a later block. About 35 tests failed.

## Not built

| Idea | Why not |
|---|---|
| `justify` joins the batch of lane certificates if a collector has certified the same statement | It saves half a pairing, 0.012 core. The lock and the recovery report would need a verified copy of it |
| Voters verify lane certificates before the block arrives | Most arrive with it or later, and batches of one cost twice as much |
| Only the second vote waits for the check | An invalid block could be certified, and a view change extends the highest certificate |
