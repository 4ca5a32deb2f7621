# Governance

**Problem.** Epochs reshuffled the committees, but every key, address and account came from the genesis.
Double signers were named and still led.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a record live? | In the boundary's checkpoint. One order certificate then proves the next configuration, and receipts, snapshots and the store already carried those | As an instruction: a verifier would need an inclusion proof, and tier 2 would wait for execution |
| When does it take effect? | At once: its block is the boundary | At the next scheduled boundary: a stolen key would stay valid for up to a day. The cost is that a new member catches up after it counts toward the quorum, so a record must leave a quorum of replicas unchanged |
| Which key signs? | The vote key. The record is one aggregate signature, and needs no new kind of key | A separate offline key protects nothing: a quorum of vote keys can certify any boundary |
| How do double signers reach the boundary? | In the suspended lane's tip, which every block repeats | A set in memory would not survive a restart or a snapshot |
| Key indexes | Stable slots | List positions: revoking key 0 would invalidate the bundles in flight under key 1 |
| A removed member's accounts | Closed, and still readable | Left open, they would take payments that nobody can move |
| Certificates that a process has missed | `GetBoundaries` without a token or a pinned certificate | A file of boundaries that operators distribute: one more thing to keep current. Sending the token to an unpinned server would leak it |
| New replica keys | Read from `<key_directory>.next` when a configuration names them | A config key: it is read at start, so each rotation would need a restart |

The options were compared by reasoning; only the chosen designs were built.

**The instruction path** gains, for each bundle, a look-up of its key and a comparison of 32 bytes on the
protocol thread. That covers a bundle that was verified just before a boundary. It was not benchmarked
by itself.

## Measurements

Eight replica processes on one shared 32-core machine (load average about 45), with continental link
emulation and 500 instructions/s, one run each:

| Change | Saved | p50 / p99 / maximum | Longest commit gap |
|---|---|---|---|
| `rotate_key` of tier 2's leader, then of two members, then a crash; 40 s | 20,086 of 20,086 | 516 / 1,051 / 1,402 ms | 425 ms |
| Removal of tier 2's leader, from two committees to one; 20 s | 10,000 of 10,000 | 484 / 750 / 1,027 ms | 414 ms |

`check history` passed on the first run; the second recorded none.

## What failed

- The first simulator campaign failed 40 of 150 seeds. A new member that replayed an epoch before its own
  had no region there, and the relay looked it up.
- 12 of the next 3,000 seeds failed in the liars' code, which assumed a fixed number of lanes.
- A message of an unknown epoch was first turned into a placeholder message. Two fuzz tests re-encode
  whatever the reader returns, and showed that a flag is the simpler form.
- `lab status` derived the committees from the genesis, and failed after their number changed.
- Seed 401 still misses the recovery bound, at 6.1 s. A fifth member is added just as one of four stays
  down, so the log waits until the new one has replayed every short epoch. Asking for a snapshot
  whenever several epochs are missing might shorten that; it was not tried.
- Seed 240 without governance installed a snapshot every 0.5 s, because each one discarded the replay
  that would have closed the lag. A replica now waits four timeouts after an installation.
