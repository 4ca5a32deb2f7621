# Which relay and repair rules a promise needs

Relay and repair read eight signals of flow control, among them overload notices, the CPU load, a shared repair budget and a timeout extension.
We removed each rule, and put it back only if a test or a target failed. Figures are **simulated**, for seeds 1 and 2, on `f4689d27` with local switches, so
before credits and the single view timer.

## Removed

| Rule | Without it |
|---|---|
| A replica with an upload queue answers nothing; uncommitted batches are served only within the repair budget; longer request and hub timeouts during overload; exceptions for a saturated CPU | Removed together with the budget. Duplicates on 7 Mbit/s rose to 33%, against a limit of 20%. One rule replaces them all: a push that overtakes a fetch doubles the repair delay (17%) |
| Relays skip absent receivers unless they echo a probe | A paused third: worst second 2,241 and 2,057 ms, against 2,221 and 2,037 |
| The fetch timeout grows with the lane's timeout extension | Replaced by [chunks](chunks.md), and by a timeout that doubles after a late answer |

## Kept: weights

We expected substitutes, below, to make weights and their probes unnecessary, and at a third of the machines' capacity weights changed nothing.
Near the slowest uploads they decide the run. This is 48 members in 6 lanes at 125 MB/s (`--capacity-mb-s 600 --spread-percent 40`):

| | Goodput, MB/s | p99 of members within their share, ms |
|---|---|---|
| Weights | 126, 126 | 1,135, 1,087 |
| **Weights and substitutes** | 124, 124 | 1,104, 1,152 |
| Neither | 97, 96 | 1,943, 2,791 |
| Substitutes alone | 109, 69 | 1,828, 3,453 |

Exemptions, the halving of an absent member's weight and the groups of a suspended committee were not measured again. Without the groups, one remaining
committee of 25 would upload twelve copies of the log from each member.

## Added: substitutes

With a third withholding, tier 2 needs every honest replica, and each of those has a lying parent in some lane. Every block then waited for gossip and a fetch.
A replica now subscribes to the neighbour that helped it. With 72 members in 6 lanes at 36 MB/s (`--capacity-mb-s 300`), for 7 s:

| Fault | Substitutes | p50, ms | Worst second's p99, ms | Pulled | Duplicate |
|---|---|---|---|---|---|
| `withhold_data:even` | No | 999, 763 | 3,179, 2,987 | 15, 12% | 3, 2% |
| | Yes | 625, 655 | 1,727, 2,357 | 5, 5% | 4, 3% |
| `pause:even` | No | 782, 763 | 2,221, 2,037 | 0% | 0% |
| | Yes | 784, 761 | 2,231, 2,036 | 0% | 0% |
| `throttle_upload:even` | No | 1,633, 1,290 | 5,591, 4,491 | 16, 10% | 4, 4% |
| | Yes | 1,364, 1,037 | 16,511, 3,535 | 10, 10% | 5, 5% |

These runs had no limit on subscriptions. The 16.5 s is that of the three busiest members, whose own replicas are throttled, and was not traced. The other
members' worst second fell from 4.4 to 3.5 s in that run. A paused third costs dissemination nothing, since each new leader's first topology
leaves out whoever did not sign its view: the time goes to detection and to the backlog.

## The slowest fetch

With 120 members in committees of 20, `withhold_data:even` still gave a worst second of 4 to 7 s for seed 1. Liars that withheld only as relays gave 0.9 s, so we blamed lying
leaders and flow control. That was wrong. Logging every batch that was missing for over 500 ms showed two causes, both in repair:

- A few replicas asked ten peers in a row, for 2.7 s. Tier 2 needs every honest replica, so it waits for the unluckiest of about 500 fetchers, or 2,400 with 300 members.
- Each duplicate in one answer doubled the repair delay, so a single race on quick links left voters waiting 1.1 to 1.6 s before they asked at all.

Lanes now share which peers were silent, a retry within the region has a third of the timeout, and the repair delay follows the time that the overtaken answer took.
Together these cut the worst second from 7,439 and 2,311 ms to 2,693 and 1,951 ms, and duplicates on 7 Mbit/s from 15 to 10%. A variant with only the first two removed the
long series of requests, but left the worst second of a shorter run at 3.3 s.

With 300 members (seed 1, 6 s of lies) the worst second fell from 7.2 to 3.6 s, and is 2.8 s for `withhold_data:packed`. Those runs still deposed one and five honest leaders of tier 2,
which was not traced. A paused third gave 2.4 s there, and 5.4 s with 120 members on the global network, both with at most 1% of the bytes fetched.

## What failed

- **One `PeerSelector` for all lanes,** so that a silent peer is found once. All lanes then asked the same peer at once, and exhausted its serving budget together.
- **Lengthening the repair delay for any duplicate.** Relays that pushed a second late raised it eightfold, and an honest leader of tier 2 was deposed. During a replay it left a
  replica 26 to 37 blocks behind, waiting for a parent that it had paused itself. Only a push that overtakes an outstanding fetch can now do so.
  Ignoring later pushes altogether gave 22% duplicates on 7 Mbit/s once credits had landed, so they double the delay once.
  That gave 19 to 22%, and shorter answers during congestion 21 to 22%. A trace showed the cause: the delay decayed within seconds, and the congestion lasted 30.
  Halving it after four timeouts instead of two gave 18%, and after eight 15%.
- **Distrusting a parent that fails twice, for 16 timeouts; no limit on subscriptions; subscriptions among a lane's validators.** None helped against `withhold_data:even`.
  With 72 members the first two gave 1.4 to 1.8 s, against 1.4 to 1.5 s. With 120, the third gave 9.2 s, against 4.5 s (seed 1).
