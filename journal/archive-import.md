# Importing an archive instead of adopting it

## Problem

`archive adopt` made another member's segments part of the replica's own log. A store trusts all eleven kinds of record, so the audit needed a guard for each,
and nothing required the audit. Bugs 241 and 287 were guards that were missing; 12, 103 and 226 also came from foreign segments in a log.

## Options

Compared on paper; only the last was built.

| Option | Against |
|---|---|
| More guards in the audit | A snapshot can be checked only against the state at its height, which the audit does not keep. Each new kind of record reopens the hole |
| Open the archive as a read-only store, and let it answer the running replica as a peer | That store builds its indexes from unverified records, in memory, inside the voting process |
| Let the auditor write the blocks that it has verified | It starts at the genesis, so it cannot fill one lost range, and it repeats the client signatures that a quorum has checked |
| A command that feeds `SpanExtender`, the verifier of backfill | The replica is stopped meanwhile, and the history is written twice |

## Decisions

- **A trusted disk's log is not extended.** Replay inspects each new block for signs that the disk was superseded, and backfill does not.
- **A discarded log has valid certificates.** The command therefore asks the cluster for its boundaries first. If nobody answers it goes on, since
  the cluster may be waiting for this very history, and the replica's own check at its start applies.
- **An uncertified tail is no error.** A segment that is sealed during a replay ends so.
- **An archive's `index-checkpoint` is not read.** A forged one could have told the audit that damage was repaired.
- **The first version stored only committed blocks, and a cluster that had lost every disk could not resume from it.** The certificate that commits the last block
  is a vote for its child, and a recovery plan needs a holder of that child. Adoption had it by accident. The import now copies it as an uncommitted block, by its hash.
  A slow replica may have sealed its segment before the child arrived, hence `--end-height`.
- A block that the archive lacks ends that range. Passing it needs the proofs of a peer's sweep, which come from indexes that an archive does not have.
