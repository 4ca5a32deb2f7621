# Bug 493: reservations could exceed the size of a snapshot

**Fixed** before any release had reservations. Totals came first; since snapshots [stream](../running-a-jar.md#snapshots), only the heap limits a state.
Tests: `LedgerTotalTest`, `LargeStateTest` and `TransferLimitsTest`.

**Found by** an independent model tester. Reservations of one leg, with ids 32 apart and an expiry in another second each, share no page.
200,000 of them took 150 bytes each in a snapshot, and about 600 in the heap. `max_reserved_legs_per_member` accepted 2^24, which is 2.5 GB for one member.
The default is 2.5 MB for each, which 1,000 members multiply to the same. Above 1,280 MiB no replica serves a snapshot. Above 1,536 MiB the store refuses it,
on the execution thread of every replica. These sizes are extrapolated; no cluster was run up to them.

**Fix.** The table `totals` counts the legs and the opened accounts of all members, up to 2^21 and 2^25. At about 210 bytes for a leg with its own reserved amount,
and 19 for an account, that is 1.1 GB. A setting can give one member at most half of a total.

**Rejected.** A check of the settings against the number of members runs only in the commands. An equal share for each member is no bound, since
earlier members keep their rows when more join.

**Cost.** With the default settings, 128 members that all fill their limit leave no reservation for the others. Transfers still settle.

**Not covered by the totals.** The totals leave about 260 MB, which holds 20 million opening accounts at 12 bytes, their largest size, while a configuration may have 2^27.
Accounts that are 256 indexes apart take about 110 bytes each, so with `max_accounts_per_member` at 2^24, about 130 members together can still exceed the size.
Both needed snapshots that the store streams.
