# Lying hubs of a lane

All figures are **simulated**, for seed 1 of `simulate load --members 120 --committees 6 --warm-up-s 5 --duration-s 6 --recovery-s 0`. One seed's worst second varies by a
factor of 1.5 with any change of timing, so the stages say more than it does.

## Problem

`delay_proposals:even` had a worst second of 11 s, and delivered 29 to 36 of 48 MB/s, although every lane had an honest leader again after 0.5 s.
We logged each delivery and each request. With a third lying, a certificate needs every honest validator, and the last of them got a batch after 330 ms instead of 70:

- Lying hubs passed batches on in bursts. Their validators never fetched, because a liar's late answer had lengthened their repair delay to 536 ms.
- Votes then took longer than the vote window's horizon, so the leader lowered its rate again and again.

Against `withhold_data`, the same log showed avoidable waits in repair:

- A substitute's own duplicates doubled the repair delay, and each further batch then waited for all of it.
- A neighbour that lacked the newest batch answered with nothing.
- A replica asked the same neighbour for all lanes, which refused the third subscription. It also preferred a known neighbour overseas to an unknown one nearby.
- After several silent peers, requests were so small that an honest answer held one batch, and counted as useless. One replica needed 6 s for a gap.

## Options

| Design | Last honest validator, ms | `delay_proposals:even`, worst second | `withhold_data:even` |
|---|---|---|---|
| Before (6 s of warm-up) | 290 to 340 | 11,431, 11,223 | 2,213, 1,990 |
| Those waits removed, and validators subscribe to nearby validators (`87d43210`) | | 11,327 | |
| The same, and a new view starts with a full [reserve](../docs/internals/lanes.md#flow-control) | 240 to 340 | 4,107 | 1,721 |
| Validators subscribe to the leader, and distrust a late parent for a growing time (`f5f60c08`) | | 6,251 | |
| The same with the reserve | 80 to 140 | 4,411 | 1,696 |
| The same, with a fixed time | | 2,509 | 1,593 |
| **The same without any distrust** | | 4,515 | 1,520 |

Nearby validators mostly sit behind the same hub, or lie themselves. Distrust showed no consistent gain, and was removed. What is above 3 s in the last rows begins at 5 s,
when one lane's honest leader is replaced by a liar. Tier 2's lying leader stays throughout, and accounts for 0.9 s of a median of 1.6 s.

## What failed

Asking the leader first collapsed a single committee of 40 on links of 40 Mbit/s: 7 of 12 seeds had a worst second of 7 to 16 s instead of 0.5 to 0.9 s. We guessed that subscriptions were the cause,
and limited them, but 7 seeds still collapsed. The requests themselves do it, if all validators send one at once. The rule is therefore off where a committee has more than four members for each lane.
With 48 members in four lanes on those links, 2 MB/s and an overload behave as before. So does `overload_5x` with 80 members: 34 and 40 MB/s, against 35 and 39.
