# Bug 196: a large instruction kept deposing honest leaders

**Found by** an independent model tester. The halt is **fixed**. Such an instruction still costs a few leader changes.

**How it showed.** Four replicas had links of 30 Mbit/s or less, and two members each submitted an instruction of 1 MB. Neither was ever saved.

| Cause | Fix |
|---|---|
| A leader's repeated proposal waits behind its batch, so it looked silent, and silence earns no backoff | It sends a `Keepalive` on the control connection |
| Each successor committed an empty batch while it waited for the bundle, which can reset the backoff | `TransferSlack` triples with each round that ends during keepalives. Only a timely batch of a similar size resets it |
| Entry replicas resent the bundle every 1.2 s, and copied it to the whole committee: 1,400 MB in 300 s on 7 Mbit/s | The same leader gets a probe. Moves back off, and an escalation waits until the lane could have carried its copies |
| A request for the batch timed out before any answer could arrive, so every peer was asked | The slack extends that timeout. On 2 Mbit/s, 77 MB were fetched instead of 679 |

Simulated, with seed 1. The second pair of instructions follows 10 s after the first is saved.

| Members, lanes, Mbit/s | Before | First and second pair | Leader changes in lanes |
|---|---|---|---|
| 4, 1, 30 | 4 and 3 s | 5 and 4 s | 2 |
| 4, 1, 7 | Unsaved after 300 s | 34 and 13 s | 5 |
| 4, 1, 2 | The same | 93 and 42 s | 6 |
| 16, 4, 7 | The same | 55 and 73 s | 49 |
| 25, 1, 50 | 30 and 32 s | 18 and 9 s | 4 |
| 25, 1, 10 | Unsaved after 300 s | 84 and 56 s | 5 |

On four real processes with 7 Mbit/s, two payments timed out after 90 s. They now take 23 and 27 s, and the next two 10 and 14 s (one run each).

**Tests.** `SlowLinkTest.instructionsWhoseBatchOutlastsFourTimeoutsAreSaved` and `.largeInstructionsAreSavedWithAnyLayoutAndTheLeadersThenStay`; `TransferSlackTest`.

**Cost.** One new message in wire version 3. Lying lane leaders in a row can claim transfers: the second gains half a timeout, the third 1.5 and the fourth 4.5.
Small instructions of the lane now wait behind the large one, instead of passing between its failures. Tier 2 still changes its leader while a batch spreads slowly.

**Not kept.**

| Attempt | Result |
|---|---|
| Half a timeout for each view change, after a late batch of 128 KiB | Held down to 15 Mbit/s only |
| Doubling the slack | 137 s instead of 93 s on 2 Mbit/s |
| Delaying the members' forwards, or the first fetch, by the slack | No clear gain |
| Time in proportion to the announced size, also for a first leader | Rejected on paper: each liar could stall a quiet lane for 4 s |
