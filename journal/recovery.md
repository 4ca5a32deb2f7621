# Old disks, and too many lost ones

## The problem

Four faults reproduced on `95965c7` with nobody lying. Two restored data directories forked the log. Disks that were
replaced in turn halted a later restart of all. Two empty disks ended a lane for its epoch. More than `f` lost disks
ended the log. The campaign had missed them, because only a fixed set of `f` machines ever lost a disk, and the model lost one at a time.

The halt had a small cause. A lane that saw a forgotten vote marked both tiers, after tier 2 had already recovered and so
would never clear its marker again.

## Telling an old directory from the latest

| Option | Result |
|---|---|
| Ask a quorum of the whole membership at each start | Rejected. Two old disks and a lagging one are such a quorum of four, and a start becomes all-to-all |
| The identity of the data files alone | Rejected. It misses a volume snapshot, and distrusts every move |
| A mark that is synced before each vote | Rejected without measuring: a second sync in every vote, on the root disk |
| A mark written before each vote and synced each second, with its own identity | Chosen |

The directory's id was first the content of a file. `DamagedDisksTest` flipped a byte of it on every replica and halted the
log in two of three seeds, so it is now a file name.

The mark first kept one inode for life. An independent check restored data and mark with `cp -a` over the existing files, which
keeps their inodes, and forked the log. Each sync now replaces the file.

With the mark, the two timeouts that a trusted disk waited for a stall protected nothing that was promised, and were removed.
In the simulator (60 members, 24 MB/s, seed 1, with that day's other changes) tier 2's new leader proposes 0.3 s after a power cut ends.
The wait alone had been 1.4 s, and 2.4 s at 300 members.

## Resuming without a quorum of disks

The first design had a lost replica adopt the highest lock of enough survivors. On paper it needed three rounds of
questions, because votes and view answers of the lost disk can still complete certificates after the survivors have answered.
Repeating only what the survivors have signed needs none, and reuses the view change.

The hope was that this would cover most losses. It does not: with `f` liars the threshold equals the quorum unless
`n = 3f + 2`. The model finds conflicting certificates with one endorser fewer. Everything else therefore takes a signed plan.
Lanes take the plan's step by themselves, since they cannot fork the log. Ending the epoch automatically was
rejected: a corrupted committee could then force reshuffles at will.

## What the new tests found

- A plan was lost when the survivors' lock was on an epoch boundary: the epoch ended before any nonce committed (2 of the first 900 seeds of
  `--disk-loss`). The assumption now carries over.
- Untrusted replicas complained, so rounds failed without voters and the timeout grew eightfold. One lane then took 5.5 s to
  resume. They now complain only if a new round could get their vote.
- A recovering validator that had seen only an empty batch took a stuck lane for idle, and never complained (1 of 1,000 more seeds).

One limit remains. If no surviving replica holds the highest certified block, no plan can extend it.

## Three slow seeds of `95965c7`

| Seed | Time | Cause, from its trace |
|---|---|---|
| 6029 | 5.5 s | An entry replica sent each bundle twice, took the refusal of its own copy for another replica being ahead, and paused: one bundle in 503 ms |
| 22665 | 13.9 s | A stream stayed on a lane without a quorum, whose candidates sent overload notices, while the other lane worked through a backlog |
| 22897 | 5.5 s | The wait after a restart, a new epoch whose first leader was dead (1.0 s), and a backlog |

## A restart of all that looked like a halt

On saturated cores, 8 replicas were once not ready 40 s after a restart that followed six disk replacements. The same steps with all 8
confined to one core gave that result in four of four restarts. Each process had had about 4.5 s of CPU, and needs about 6.5 s to become ready.
Given 8 busy cores, without another restart, they were ready after 0.8, 2.4 and 4.4 s. Left on one core, they were ready 73 s after the start.
A payment was saved each time, so it was starvation. The first run's logs were not available.
