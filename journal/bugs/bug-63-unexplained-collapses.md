# Bug 63: four unexplained observations

**Found by** the project's own journal and benchmarks. **Fixed,** as far as they were [reproduced](#fetches-from-a-saturated-leader). They were examined in the simulator only.
With [credits](../credits.md), no rule holds a leader to a rate. A leader whose CPU needs over a timeout for the two rounds of votes on a batch of the least size is too slow to lead, and is rightly replaced.

## 100 members in one committee left 86% unanswered

**Reproduced.** That run had links of 100 Mbit/s, 1,000 instructions/s, and 0.29 cores for each replica. With that share of the simulated CPU, 8 to 10 honest leaders
were deposed in 20 s, and goodput was 0.27 and 0.04 of 0.4 MB/s (seeds 1 and 2). With four cores each, `fff5327` has a p99 of 0.8 s. So the
run was short of CPU: even a quarter of the load deposed four leaders.

**A defect found on the way.** A leader sent a batch to every member itself while the copies were at most 1 MiB, in each interval. On a slower link that
saturates it. The pacer then shrinks the batches, which keeps them below the size from which hubs would help.

**Fix.** The limit is 256 KiB. 64 KiB gave the same figures.

| Seeds 1 to 3 | `fff5327` | With the fix |
|---|---|---|
| 40 members, 40 Mbit/s, 0.4 MB/s: worst second | 8.4 to 10.7 s | 0.6 to 0.9 s |
| Honest leaders deposed | 3 to 4 | None |

**Test.** `SlowLinkTest.largeCommitteeCarriesATwelfthOfItsLinks`.

**Cost.** In a committee of 25, batches of 11 to 43 KB now take one more hop, within a region.

**Why a leader that is short of CPU fell.** Its validators demanded half of the lane's initial guess, 2.5 MB/s, although the lane had never carried 1 MB/s.

**Fix.** They demand half of the measured rate. A liar that holds back a risen load looks the same, so the guess still applies, with 32 times the tolerance.
A batch may also always cost 4 KiB for each validator. Without that floor, the votes on ever smaller batches took the leader's whole CPU.

| 40 members in one committee, offered twice what they carry; 12 seeds | Before | After |
|---|---|---|
| Honest leaders deposed | 13 | 1 |
| Goodput, MB/s | 0.4 to 1.0 | 0.4 to 1.0 |

**Tests.** `FlowControlTest.overloadOfOneLargeCommitteeDeposesNoLeader`, `ThroughputWatchTest`.

**Cost.** A liar that commits the earlier load and no more stays for half a minute or longer, instead of about a second. A lasting overload below half of the guess replaces an honest leader as often.

**Left open at first.** In seed 1 the leader needed about 0.2 s for the messages of each batch, and its commits exceed their timeout. Its successor saves four times as much.
Stopping while votes are late, and charging each batch's votes to the vote window, did not keep it.

## The other three

| Observation | Finding |
|---|---|
| 8 replicas fell from 120,000/s to 33,000/s | No collapse of the protocol was reproduced. At 48 MB/s, eight replicas with four cores have a p99 of 0.7 s. With half a core they save 15.7 and 11.2 MB/s, which is 39,000 and 28,000/s, with no leader change and at most 3% duplicates. That fits starvation by other work, as does that run's send lag of 6.7 s. It does not explain its 18 GB on disk, which predates the present flow control |
| Resident memory kept rising in overload | Not examined: the simulator has no resident memory. In the later [runs at five times the capacity](../fault-runs.md#overload-on-an-earlier-build) no replica exceeded 1.7 GiB, but they lasted 45 s |
| A p99 of 5.4 s as the first archive copies ended | Not examined again. [Three alternating runs](../archive-and-audit.md) had not repeated it, and the machine had a load average near 60 |

## The margin that remains

A later trace of seed 6 shows how a saturated lane loses its leader. The vote window bounds only the first round, in which a batch took about 300 ms to reach a quorum. With the
second round, commits took 420 to 600 ms, of a timeout of 716 ms. One batch that needed 460 ms for that first step then deposed the leader. Its successor started with
the same batch size and a backlog, and fell too. Two of eight seeds had such an event. A smaller window would cost the goodput that the overload targets need.

## Fetches from a saturated leader

The changes of [bug 530](bug-530-overload-margins.md#third-attempt) and [bug 830](bug-830-vote-refused-below-the-root.md) keep the leader of seed 1, which is now an ordinary case of the test.
To rule out luck, seeds 1 and 7 to 17 ran before and after them. The changes were not measured apart.

| 12 runs | Before | After |
|---|---|---|
| Correct leaders deposed | 3 | 0 |
| Goodput, MB/s | 0.32 to 0.60 | 0.42 to 0.63 |
| Median share of the batches that was fetched | 3.5% | 1.2% |
