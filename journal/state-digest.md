# The state digest

This is the ledger before protocol version 4. [merkle-state.md](merkle-state.md) describes its successor.

## Problem

Checkpoints certify a state digest, and clients want balances with a proof against it. The digest is
computed every four blocks: at 120,000 transfers/s that is 48,000 transfers, or 96,000 balance changes.
The certified state is always a few blocks old, so a replica must prove from an old version while it
changes the current one. The goal was 1,000,000 transfers/s with 1,000,000 accounts.

## Design

Balances are kept in pages, in the encoding that is hashed. The first write to a page after a summary
copies it. An immutable Merkle tree over the pages is rebuilt along the changed paths only, so versions
share what did not change and readers need no lock.

Rejected by reasoning, not measured:

- A leaf for each account. It needs several node hashes and objects for each change. The trend of the
  table below points the same way.
- An incremental multiset hash. It is cheap to update, but proves no single balance.
- One mutable tree with an undo log. Readers would contend with the execution thread.

## Page size

`ExecutionBenchmark` (method and hardware in docs/reference/ledger.md), with `BalancePage.MAX_ACCOUNTS` changed.
Nanoseconds of CPU for each transfer, lowest and highest of three runs. The variants of one series ran at
the same time, on a busy machine.

| Accounts in a page | 1,000,000 accounts, series 1 | 1,000,000, series 2 | 10,000,000 |
|---|---|---|---|
| 16 | 1,728-1,909 | | |
| 64 | 1,078-1,206 | 1,109-1,231 | 4,608-5,400 |
| 128 | | 902-1,086 | 4,047-4,757 |
| **256** | 794-891 | 798-924 | 3,536-4,323 |

With pages of 64: 10,000 accounts cost 317-371 ns, which is about the cost without the digest. Zipf payees
with uniform payers cost 1,059-1,294 ns, no less than uniform payees, since the payers alone change nearly
every page.

Two guesses were wrong:

- Pages of 64 were the first choice. Counting hashed and copied bytes predicted 12 ms for each summary, and
  the difference from 10,000 accounts shows about 38 ms. A profile put 35% of the samples on loading a
  balance and only 28% on SHA-256. The likely cause is cache misses: each page has just been copied to a new
  address, and the blocks in between evict it. Fewer, larger pages mean fewer objects to miss on.
- Small pages were expected to win on a large ledger, where many pages stay unchanged. At 10,000,000
  accounts pages of 256 allocate 30% more (2,237 against 1,713 bytes for each transfer) and are still faster.

The price of 256 is a balance proof of about 2.5 KB instead of 1 KB, and four times the hashing for a lone
change.

## What is left

At 1,000,000 accounts the thread executes 1.1 to 1.25 million transfers for each second of CPU. So the goal
takes most of a core when it replays blocks of this size, and the target load takes a tenth. About 450 of the
644 bytes allocated for each transfer are there with 10,000 accounts too, and are mostly the batch that is
read back from the store. Nothing is allocated for an instruction as such.

Beyond a few million accounts the digest dominates. The next step would be a longer summary interval, which
divides that cost and delays outcomes by as much. Larger pages were not measured.

## Retention

The executor keeps at most six states for certification. When certification lags further, it declines the newest state and
keeps the oldest. Evicting the oldest is the obvious rule, but under a constant lag it drops each state just
before its certificate arrives, and balances are never served again.
`statesAreStillCertifiedWhenCertificationLagsBeyondTheRetainedSnapshots` covers this.
