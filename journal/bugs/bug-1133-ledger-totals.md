# Bug 1133: some members could take all reservations, and the totals exceeded the heap

**Fixed** from protocol version 5. **Found by** a review of the docs and the journal. With default settings, 128 members could use up all reserved legs. With `max_accounts_per_member` raised, opened accounts could exhaust every replica's heap.

**Cause.** The totals of [bug 493](bug-493-state-exceeds-snapshot.md) were sized for a snapshot and went to whoever came first. They counted an account that is alone in its pages like any other.

**Fix.** Both totals are halved, and each current member has an equal share. The first account of a page counts 32 times. The totals stay beside the shares, since members keep their rows when others join.

Heap after a full collection, once 1,000 members have filled one total in the ledger's runtime alone, with `-Xmx4g`, the parallel collector and compact headers. Each figure is one run.

| Rows | Version 4 | Version 5 |
|---|---|---|
| Reservations of one leg, with ids 32 apart and expiries 1 s apart | 2,097,152 in 999 MiB | 1,048,000 in 507 MiB |
| Consecutive accounts in a second currency | 33,554,432 in 431 MiB | 14,979,000 in 189 MiB |
| Such accounts, 256 indexes apart | 4,000,000 in 1,761 MiB, and later `OutOfMemoryError` | 524,000 in 225 MiB |

**Wrong guess.** A lone account was estimated at 110 B, and takes about 460 B. The first charge of 16 came from that estimate.

**Not covered.** Rows from before version 5 stay, and accounts opened until then count toward the total but toward no share. Opening accounts are governance's choice. No replica was run at these sizes.

**Tests.** Two cases of `LedgerTotalTest` failed before the fix. Its two earlier cases now run under version 4.

**Cost.** With 1,000 members, each can reserve 1,048 legs and open about 15,000 accounts, whatever the settings. A cluster that has opened over 2^24 accounts can open no more. Opening reads one or two more pages; speed was not measured.
