# Lying leaders

The [fault matrix](fault-matrix.md) missed 5 s when every leader started as a liar. The simulator's eight light
clients did not show it. `simulate liars --rate` therefore gives every honest member the bundles and bytes of
`bench`, and reproduced the misses of `delay_proposals` and `equivocate` at once.

Simulated figures are the p99 of all honest instructions under `EVEN` liars, as the median and the worst seed.
A throwaway driver of `LiarSimulation` set the cores per replica and, except at 28 members with two cores,
used `networks/continental.json` and its leader region. The command prints the worst member's p99 instead.

## What each change gained

| Lie | Change | Members, load, seeds | Before | After |
|---|---|---|---|---|
| `delay_proposals` | `CommitDelayWatch` in both tiers | 100, 3,000/s, 6 | 9.7, 15.3 s | 2.3, 3.1 s |
| `equivocate` | No pull delay after a conflicting push | 100, 3,000/s, 6 | 3.6, 8.1 s | 1.5, 2.2 s |
| `equivocate` | Then, only voters' statuses count | 28, 3,000/s, 12 | 1.9, 4.0 s | 1.3, 2.3 s |
| `withhold_data` | Committee members can subscribe to small batches | 100 of 0.5 cores, 1,000/s, 5 and 6 | 3.7, 4.1 s | 2.6, 3.9 s |
| `withhold_data` | An unanswered pull blocks the next for one timeout, not four | 28, 3,000/s, 1 | 2.9 s | 2.4 s |
| `censor` | Shorter waits for a lane whose tip stands still | 300, 1,000/s, 1 | 6.0 s | 4.8 s |

The first two rows lasted 15 s before, and 10 and 12 s after.

With all of them, at 300 members and 1,000/s:

| Lie | Seeds, duration | p99 | Worst member's p99 | Longest gap |
|---|---|---|---|---|
| `delay_proposals` | 4, 6 s | 3.5, 3.6 s | 3.7 s | 2.7 s |
| `equivocate` | 4, 6 s | 2.0, 3.9 s | 3.9 s | 3.9 s |
| `withhold_data` | 3, 18 s | 2.5, 2.7 s | 3.8 s | 1.6 s |
| `censor` | 4, 6 s | 2.4, 4.96 s | **5.5 s** | 4.9 s |

## Slow leaders

We blamed the lane leaders' vote window. Replacing only slow lane leaders gained nothing (9.1, 17.1 s): the worst
run had four honest lane leaders and the liar in tier 2. Ordering then takes about 2 s, which we believe takes the
congestion windows to their minimum; we did not trace them. The watch moved into the engine.

| Rule considered | Result |
|---|---|
| Time one batch after another | Validators sampled different batches of a burst, and a quorum took 3 s longer to agree |
| Long gaps between commits | Not built: a constant delay evades it |
| An overload notice with a low rate | Not built: the liar omits the notice |
| Time every proposal (chosen) | Covers bursts and a constant delay alike |

A correct leader on a slow link looks the same, so the tolerance grows after three replacements. Growth after two
let a third liar keep a lane for 5 s. Saturated two-core machines are exempt by their backlog: at 300 members and
48 MB/s, `simulate load --fault NONE` had a p99 of 1.2 s with the watch.

## Honest leaders that were replaced

Each needless view change draws a liar one time in three. Under `equivocate`, tier 2 went through up to ten rounds
in a run. Its blocks counted liars as holders, so each certificate waited for the slowest honest pull. Under
`withhold_data`, the eight members that a lane leader left out subscribed to a peer, which dropped committee
members from its receivers. One honest leader sent a pull to a liar, and did not ask again in the 2.5 s until it
was replaced.

Counting only voters gained nothing under `withhold_data` once the subscriptions worked (2.5, 4.2 s), and we
almost dropped it. Its first form forgot the leader's own vote and stopped the log with exactly a quorum alive,
which `SimulationTest` caught.

## Real processes

One run each on `e826a81`: 21 members (3 x 7) and the load on six cores, emulated continental links, 1,500/s, a
base timeout of 0.95 s, `third:even` for 18 s. Only `delay_proposals` and `censor` failed `check history`, for late receipts.

| Action | Honest p99 | Slowest | Gap |
|---|---|---|---|
| `delay_proposals` | 4.5 s | **5.8 s** | 1.6 s |
| `equivocate` | 2.1 s | 2.5 s | 1.2 s |
| `withhold_data` | 2.5 s | 3.3 s | 0.8 s |
| `censor` | **8.6 s** | **9.0 s** | 2.4 s |
| `crash` | 2.0 s | 2.3 s | 0.9 s |

We could not reproduce the matrix's 5.4 to 7.7 s after a crash of `third:even`. In three simulated runs at 100
members, every engine had a new view within 1.1 s, and the worst member's p99 was 2.4 s.

## Open

- **Censors that report overload.** With the parameters of slow machines, ordinary load makes leaders send overload
  notices, and `LaneSelector.isBusy` then keeps a censored stream on its lane for three resend timeouts. Of 18
  simulated runs, 3 miss 5 s at 28 members of 0.5 cores (worst 6.5 s), and 13 in the lab's setting above (21.7 s).
  Moving a stream after half a timeout without a turn, while its lane orders on time, left 1 and 2 misses (of 2 and 10 on
  that commit). It cost 11 to 22% of the throughput of `simulate load --members 28 --committees 4 --capacity-mb-s 20
  --load-mb-s 8`. For bundles of at most 64 KiB only, it left 1 and 7 misses, cost 2% on average, and added 0.4 to 2 s to the
  fair members' p99. Waiting a whole timeout left 2 and 10. We kept none of the three.
- **Withholding at full load.** At 48 MB/s, `simulate load --fault WITHHOLD_THIRD` still saved only 3 MB/s, with an
  early form of `e826a81`.
- **Prompt leaders that carry little.** If every lane has one, none is replaced. Validators cannot verify demand
  beyond the bundles that they forward. An entry replica's unproven complaint could serve, with a budget for each member.
- **The exemption can be forced.** A lying lane leader can hold 8 MiB unordered, which turns off the watch and the
  shorter censorship waits. The lab's liars do not, and the delaying one is not tuned to the watch's threshold.
- **Liars in a row.** Two censoring leaders of tier 2 take almost all of the 5 s at 300 members, and a third follows in one run of nine.
