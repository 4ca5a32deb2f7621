# Damage on every disk at once

## Problem

Opening cut the log at the first damaged record and set the recovery marker. With a different damaged
byte on each replica, each destroyed the copies that the others needed, and with more than `f` markers
nobody could commit a nonce, so the cluster never resumed. Found by reading the recovery rules against
`corrupt_disk all`.

## Options

Compared on paper; only the last was built.

| Option | Against |
|---|---|
| A second local copy of every record that is not a batch | A lost segment, or both copies hit, still needs a general path |
| Overwrite each record in place from a peer | Commit records differ between replicas in length and content: certificates and positions |
| Keep the old log aside and catch up from the cut as usual | Rewrites every batch, and the catch-up of a stalled cluster across epochs has no trigger |
| Step over holes, and let backfill append the blocks above them again | The replica does not vote until its log's end is back, or it has loaded a snapshot |

## Decisions

- **Searching past a damaged header** had been rejected because a client could plant a record in an
  instruction. A 64-bit secret in each header removes that. Salting the CRC alone would leave 32 bits,
  and a damaged batch offers the search up to 200,000 candidates.
- **The marker means a lost safety state, not any damage.** Each change stores the whole state, and each
  header carries its version, so the first record after a hole shows whether the hole had any. The rule
  is a function of the log alone, which made the `must-mark` file unnecessary.
- **Commit records are appended again, not attached where they are.** That is about 1% of the bytes, and
  keeps replay a single pass in log order.
- **A request names its first batch by hash.** Otherwise two replicas that have each lost a block's commit
  record, and a different batch of it, wait for each other.

## Measured

One run: 8 real replicas in 2 committees on one busy machine, 500 instructions/s for 45 s with 2 readers,
and `corrupt_disk all` at 12 s. Each log had 15 or 16 holes, the first between heights 17 and 43. All 22,552
instructions were saved, `check history` passed, and the three dumps compared were equal. The longest gap
between receipts was 5.1 s, of which the fault itself took 3.0 s.

## What the tests found

`DamagedDisksTest` leaves each block and each batch on exactly one replica, and separately flips random
bytes on all replicas in three rounds.

- Wrong guess: that engines which are created but never polled have no effects. One created at an old
  block saw its own signature in that block's certificate and marked the disk as rolled back, which
  stopped the cluster. After that was suppressed, a new check showed that it also stored a safety state
  of the old epoch over the real one, in 20 of 60 seeds. Such engines now start from an empty state.
- Installing a snapshot at first discarded backfill's progress within a span, which is only necessary when
  that span is the last one. A replica that installed one every half second never finished its backfill;
  the simulator's sample of seeds found it.
