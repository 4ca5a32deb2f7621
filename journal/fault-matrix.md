# Fault matrix on real processes

The current figures and the method are in [fault results](../docs/reference/fault-results.md). This entry has the
earlier runs, the diagnoses, and what went wrong in the measuring.

## Earlier runs at 100 members

On `9f4dc88` with an early form of `df86d87`, all with `third:even`. The later runs on `ed8389a` had another
seed, and so other leaders: one run each does not show that a change caused a difference.

| Action | Honest p99 | Slowest | Gap | Later p99 |
|---|---|---|---|---|
| `equivocate` | 5.6 s | 6.6 s | 2.7 s | 3.8 s |
| `withhold_data` | 9.0 s | 9.9 s | 6.1 s | 9.7 s |
| `censor` | 9.0 s | 10.1 s | 0.6 s | 3.1 s |
| `corrupt_disk`, 70 s after a wipe, with 1.4 million instructions in the log | 5.8 s | 7.1 s | 0.8 s | 2.2 s |
| `fill_disk`, while those replicas were still repairing | 4.7 s | 5.9 s | 0.6 s | 3.9 s |

## Diagnoses

- **Censorship, fixed.** The busiest member was served once two lanes had honest leaders, and then not for
  another 10 s. The times match the client's stall rounds: the third closed the call to its own replica, and
  all other candidates came from its region. Committee slots are grouped by region, so `third:even` owns most
  of one region. The client now keeps its own replica's call, and prefers its region only for the first
  fallback.
- **Lying leaders in a row, open.** The 6.1 s gap was five lying leaders of tier 2 at 1.0 to 1.3 s each. One
  member led three rounds running. We suspected the shuffle, but its first 60 rounds show no other such
  repeat. At 300 members four in a row cost 2.1 to 2.3 s each, because the timeout grows with the membership
  and each stage of a round extended it. `1066f77` keeps only one extension; 300 members were not measured
  after it.
- **Equivocating lane leaders, open.** Tier 2 went through 13 rounds in 18 s, and most of the replaced leaders
  were honest and committing. From the code, not confirmed by a trace: ordering waits for pulls, exceeds 1.5
  timeouts, and `CensorshipWatch` blames tier 2's leader. Seed 2 of `simulate liars --members 100
  --committees 4 --action equivocate --placement EVEN --duration-s 15` stalled for 4.5 s.
- **Slow lane leaders, open.** Latency held at 2.4 s for three seconds, and then grew for all busy members.
  From the code: certificates take over three quarters of a timeout, so the liar's own `VoteWindow` falls to
  33 KB, far below the load. One commit in each burst refills the timer, and any bundle of a member satisfies
  `BundleWatch`. A larger minimum window would only weaken this liar. Validators need a rule that replaces a
  leader for low throughput.
- **Overload, open and not diagnosed.** Before the recorded run, a lab with the same 40 Mbit/s cap got 3,000/s
  rising to 9,000/s over 52 s. Its throughput fell from about 2,000/s to 1,100/s, and lane leaders were
  replaced from the fourth second on. Tier 2 kept its leader.

## Mistakes in the measuring

- `check history` on a host whose replicas had all lied reported every receipt as lost. It now refuses.
- Checks ran at idle priority between runs. Some were delayed into the next run's `corrupt_disk`, and reported
  P1 on hosts where every log was damaged or still to be backfilled. The `wipe_disk` and `rollback_disk`
  shards were checked again on an undamaged host, and `fill_disk` was repeated in a new lab.
- At 300 members, 16 s between runs was too short after mass restarts: some shards missed their start.
- An idle second lab, in its 10 min split, shared the hosts during the first liar runs, the pause and the
  first storm at 100 members. The hosts' CPUs were 40 to 76% busy.
