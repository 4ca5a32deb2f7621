# What tier 2 and a view change add to a fault

**Problem.** A paused third cost 1.8 to 2.1 s at 120 members, and 4 to 5 s on the global network. A throttled leader of tier 2 stayed for 2 s. On 120 machines, a
killed leader's successor was overseas, and p50 stayed at 600 ms for 22 s.

## Where the time goes

A trace of `pause:even` with 120 simulated members in 12 committees at 48 MB/s, seed 1, before the changes below. Times are in ms from the pause.

| Event | Continental | Global |
|---|---|---|
| First timeout vote | 371 | 748 |
| Most lanes' new leaders propose | 600 | 1,240 |
| Tier 2's new leader proposes | 697 | 1,393 |
| A quorum has its first commit | 1,053 | 1,983 |
| A block moves the slowest lane's tip | 1,393 | 2,537 |
| Worst second's p99 | 1,968 | 4,631 |

We had expected the view change to dominate. It does not: tier 2 runs for 0.7 to 1.1 s before it can order the slowest lane. With a bare quorum a batch counts only when every
live replica holds it, and every pause of any replica lengthens a round.

## Changes

Each figure is one simulated run at 120 members, with seeds 1 and 2 where there are two.

| Change | Result |
|---|---|
| A collector's certificate is a sign of life only if its block is new to the validator | Tier 2's claim moved from 529 and 556 ms to 521 and 500 ms |
| The keepalive interval does not grow with the distance | Global lanes claim about 190 ms sooner. With the row above, tier 2 claims at 801 and 732 ms instead of 1,161 and 1,036 |
| Both, on the global network in 6 committees at 24 MB/s | `pause:even` 3,723 and 3,613 ms instead of 4,215 and 4,037. `pause:leaders` 3,063 and 2,579 instead of 2,903 and 2,935 |
| A leader with hubs resigns when even its first vote is late | A first version, which judged only when a vote arrived, had a successor after 961 ms in `throttle_upload:top_leader`. With all leaders throttled it took 1,753 ms, so a missing vote now counts too. Five times the capacity and a withholding third never delayed a first vote by over 40 ms; the threshold is 77 |
| The smallest regions have the last turns | Not measured. Every transfer ends in an odd round, so the next failure had always drawn from all regions. Liars that avoid those regions now hold up to 40% of the early turns, instead of a third |

The targets of 1.5 s, and of 3 s globally, are still missed by these changes alone.

## Not kept

| Option | Why |
|---|---|
| A window that ignores the leader's queue delay | 1,835 and 1,793 ms against 1,873 and 1,879, together with the first row above. That is too little for its CPU in an overload |
| Fetch a view change's batch from the own or the most central region (commit "Fetch a view change's batch from a near holder") | Two global lanes proposed at 1,281 and 1,268 ms instead of 1,665 and 1,420, but the worst seconds were 4,687 and 3,475 ms. We also blamed it for a failure of `LyingLeadersTest`, which turned out to be the same without it |
| A shorter order deadline for the successor of a censor | Not built. A bare quorum needs about that long to repair its batches, so correct leaders would fall in series |
| A full window of blocks from a view's start | Not built. The lanes' first commits arrive only when the first block is certified |
| Compare tier 2's commit time with the own lane's | Not built. A paused third gives a correct leader 416 ms, and a throttled one had 416 to 600. A leader that delays its proposals inside the timer therefore stays |

## Correct leaders that were replaced

A benchmark had counted 2 to 5 after each fault. On 120 machines, the 13 after a paused third came 28 to 41 s after its onset, when latency returned to normal, which fits transfers.
The benchmark now leaves out a change from a leader of long standing to a better-placed one, as the simulator does. It infers that from the regions, so a distant leader that timed out is left out too.
