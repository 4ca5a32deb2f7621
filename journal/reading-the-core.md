# Reading the core against its promises

A model that wrote none of the code read the engine, recovery, tier 2, the relay, fetching and the mempool, up to `a2651b43`, and looked for ways to break
P1 to P4 and the bounds on censorship. It was a reading: only the finds with a test were run.

| Find | Result |
|---|---|
| Bug 136 was not unavoidable, and shared its cause with bug 102 | [Fixed](copying-after-a-plan.md), except for one trigger of 102 |
| Forged lane certificates restart the order deadline | [Fixed](bugs/bug-870-forgers-restart-order-deadline.md) |
| One lying lane leader can state an overload for ever. Its committee's clients then hedge later, and its successor starts at 0.7 times the peak | Not run. It costs time only |
| The throughput watch's floor is half of a peak that decays, down to 125 kB/s. The leader of an only lane can slow down gradually, or start slowly, and stay | Not run. Part of bug 62 |
| A lying relay parent can send an unsigned batch that claims to begin a view, and so divert a fetch to itself | Not run. It is avoided after the timeout, and a late correct answer is still used |

No way to break P1, P2 or P3 was found within the fault model. These suspicions were wrong:

- Voting for a batch whose certificate tier 2 has passed keeps the safety rules, since the remembered ancestors come from the ordered chain.
- No correct replica sends an unverified `LaneCommit`, so a liar cannot have one ignored as a forger.
- A leader's timestamp cannot collapse the load estimate, because each block's gap is clamped.
- The keepalive interval stays positive for all valid parameters.

## Changed tests, against `2df30fc`

| Test | Verdict |
|---|---|
| `FlowControlTest`, `SubmitFailoverTest` | Were weaker on `cdcb553b`. Their seeds and assertions have been restored. Three cases about the client's window now set the credit that replaced it |
| `BundleQueueTest` | Equal assertions. Three cases first use up the members' shares, which the old queue did not track |
| `OperatorGuideTest`, `ObserverGuideTest`, `RetentionCommandsTest` | As strict. A gateway with an invalid checkpoint now answers 410 instead of waiting, and still pays once |
| `KeyCutoffTest` | Stricter |
| `ThroughputWatchTest` | **Weaker.** A leader that commits 0.5 MB/s in a lane without earlier load was replaced in 40 s, and now stays. The old rule also replaced correct leaders on links of 20 Mbit/s |
