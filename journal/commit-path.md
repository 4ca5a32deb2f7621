# Shortening the commit path

**Problem.** A receipt took ten wide-area hops, nine durable writes and three timers. Its p99 was 760 ms on 300 machines, where the network alone needs 105 to 150 ms.
[The syncs](votes-ahead-of-batches.md) have their own entry.

## Each change

`simulate load --fault none --duration-s 3 --recovery-s 0` at 300 members and 48 MB/s, with seed 1. Each row includes those above it, and other work landed between
some rows. Times are in ms, and the stages are means. The worst second is usually the last of the warm-up.

| Change | p50 | Worst second's p99 | Lane | Wait for a block | Tier 2 | Receipt |
|---|---|---|---|---|---|---|
| `c4c81574` | 531 | 734 | 165 | 52 | 175 | 57 |
| Votes ahead of batches | 516 | 719 | 163 | 51 | 165 | 55 |
| A window of blocks, also through hubs | 469 | 654 | 159 | 25 | 154 | 51 |
| Replies with the locking vote | 451 | 663 | 159 | 26 | 161 | 25 |
| Collectors in tier 2 | 442 | 654 | 161 | 28 | 158 | 15 |
| Collectors in the lanes | 439 | 672 | 151 | 30 | 162 | 14 |
| Not kept: a batch every 30 ms instead of 50 | 421 | 675 | 141 | 30 | 171 | 15 |

The simulator runs each replica in slices 8 ms apart, which adds about 4 ms to a hop and 8 to 16 ms to a sync. The other seconds' p99 is 570 to 660 ms, so
**500 ms is missed in simulation**. The mean also has 32 ms of linger and 59 ms from the client to a batch. The shorter lane interval raised the simulated CPU load from 37% to 40%.

The lanes' collectors gain more in small committees. With three seeds at 8 MB/s, p50 was:

| Members, network | `c4c81574` | Without them | With them |
|---|---|---|---|
| 8, continental | 419, 470, 423 | 361, 359, 363 | 317, 316, 315 |
| 50, continental | 416, 415, 412 | 353, 355, 358 | 339, 341, 343 |
| 8, global | 1,143, 1,186, 973 | 816, 824, 912 | 742, 886, 728 |
| 50, global | 946, 946, 954 | 768, 780, 773 | 751, 758, 757 |

At 1,000 members nothing was gained at first: p50 was 883 ms and the worst second's p99 1,258 ms. The interval of 196 ms was sized for a leader without hubs, and
each commit waited for it. With 108 ms they are 692 and 1,055 ms, at a mean CPU load of 35% instead of 33%.

With a third of 300 paused, the worst second's p99 fell from 2,627 to 2,269 ms, partly through the new view timer, and p50 in the fifth second from 874 to 771 ms.
With a third that claims hubs and drops their votes, those figures fell from 1,900 to 1,622 ms and from 810 to 665 ms.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How tier 2 commits | The next block, which each certificate releases | Commit votes, as in a lane, need five messages and two syncs for each block instead of three and one. A plain timer adds half an interval to each commit. A token bucket settles at one block too many in flight, and then waits as long |
| Who forms certificates | One collector in each region | An exchange among all 20 hubs is 380 messages for each report, on machines that pass 4,000 packets a second. It would save one local hop |
| What hubs send | Single signatures | A sum that fails does not show whose share is bad, so one liar would take its whole group off the hub |
| A failed collector | Nothing: the leader's certificate follows | Replacing it needs a failure detector, to save at most one hop |
| The receipt's version | The epoch's protocol version selects the signing domain | A version in the file would state twice what the epoch chain proves |
| The signal for pacing | The leader's own queue delay | Adding the growth of its round time gave a goodput of 16 and 12 MB/s under overload, against 16 and 14 without. Forcing the longest intervals gave 13 and 11, because larger batches deposed more leaders |

Overlapping a lane's second round with tier 2 was not built. A block would name a batch without its commit certificate, and a certified block whose batch is
then abandoned could never be extended. That needs a change of the view change, and of every reader of blocks.

## What went wrong

- A leader now omits its announcement if the next block carries the certificate. After an epoch's boundary there is no next block, so the others learned of the commit only by timeout. `DiscardedLogTest` showed it.
- A voter used to skip a proposal that was already certified. With collectors, liars could vote only there, and leave the leader without a quorum. A voter now answers the newest proposal anyway.
- Each certificate released an empty block while any instruction was in flight, even if it committed nothing.
- A block's `justify` is still verified although a collector has certified the same statement, because its signers are evidence. Looking for such readers found [bug 571](bugs/bug-571-forged-ancestor-certificate.md). A lane skips that check.
- Hashing the state every fourth block doubled the cost of execution at the new rate. Large blocks now share a summary.
- Raising the permitted lag of execution from 64 to 160 blocks failed `SparseStatesTest`, so it stayed at 64, which had become 2 to 3 s. No number of blocks suits both rates, so the leader now also measures that lag in the log's time, and allows 6.4 s again. The other limits that count blocks are unchanged.

## Cost

Twice the blocks cost twice the pairings. `bench ingest --cores 2 --rate 120000 --bundle-instructions 30` used 0.87 core at 10 blocks a second, and 0.91 at 20 with the
shared summaries and a cheaper ledger, in one run each on a busy machine. The protocol thread rose from 0.21 to 0.30 core. In the simulator the mean load rose from 33% to 37%.

On eight real replicas at 20,000/s, with three labs side by side on a contended host, p99 was 565, 553 and 558 ms, against 608, 715 and 573 for `2df30fc`. A noisier pair gave
752, 752 and 836 against 771, 923 and 707, and a third was void. CPU rose from 0.63 to 0.79 core. That misses both targets. [A later entry](latency-tail.md) traces it on a quiet machine.
