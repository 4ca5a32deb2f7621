# Bug 2: old disks with a matching mark were trusted, and the log forked

**How it ended.** [Every start is now possibly stale](../every-start-is-stale.md): while a quorum of others votes, no rollback matters. In a cold start an unnoticed one counts toward f, which no protocol can avoid. The rest of this page is the earlier record.

**Found by** an independent model tester (the earlier host), and in the project's own docs (the other triggers).

**How it showed.** Two of six replicas moved to new hosts, and later started again on their earlier ones. With two lagging replicas they saved index 6 twice.

**Cause.** Trust rested on two local files that agree. Nothing outside the machine knew which disk was the latest, and the mark itself could be a second old.

## Fix

| Trigger | Now |
|---|---|
| Earlier host | Peers store a replacement's signed claim before it votes. Its nonce in the log, or a snapshot, makes the old disk ask a quorum |
| `format` on a new host | The first disk's witnesses store its claim before it votes, and return it to the second |
| A copy from the last second | The mark is a new, synced file before each signature leaves |
| No creation times | The change time of an anchor file stands in for it |
| A snapshot of one volume | The guide now puts the data on a volume of its own. If one volume has both, every replayed block's certificate is searched for a forgotten vote, not only the latest |
| The first start after 0.1.0 | The same search. A 0.1.0 backup that is restored after that start meets the mark or the claim |

[docs/reference/recovery.md](../../docs/reference/recovery.md#evidence-of-an-old-disk) has the rules. They only hold a validator back, so the Spin model is unchanged.

## Options

These were rejected on paper; none was built.

| Option | Why not |
|---|---|
| Every start asks a quorum | A start of the cluster becomes all-to-all |
| Only the witnesses are asked | 17 of 300 need not include a peer that saw the move |
| Only the replacement's nonce in the log | A snapshot skips it, and anyone can have such a nonce committed. It therefore causes only a question |
| The claims as certified state | It changes the state digest, so it would not protect a cluster at version 1 or 2 |
| Unsigned claims | One liar could distrust every disk after a power cut |
| A formatted disk is untrusted once the log has begun | A late founder and one crash would halt four replicas |
| The mark's own change time instead of a new file | `chown` looks like a restore, and container runtimes do that at each start |
| Distrust a 0.1.0 directory whose files are copies | It misses a restore in place, and halts an upgrade that copies the directories |

## What cannot be fixed

Take four replicas. Replica 3 stops, and the machines of 1 and 2 are snapshotted at that instant. In run A all lose power then, and 0 never returns.
In run B, 0, 1 and 2 commit a block, 0 becomes unreachable, and 1 and 2 are rolled back. In both, 1, 2 and 3 start from the same bytes and get the same messages.
They must resume in A, since they are a quorum with one fault, so they resume in B and fork the log. Only state outside the snapshot can tell the runs apart.

The same pair of runs exists for 0.1.0 directories that are restored in place, since that version wrote nothing outside them, and for two members that format
again beside a founder that has never started. `SupersededDiskTest.rolledBackMachinesAndALaggingReplicaDoNotForkTheLog` is run B, and is expected to fail.

Short of that, these cases are narrowed but not closed:

- A rolled-back machine that skips blocks by a snapshot sees only the certificates after it.
- After a plan, or if `n = 3f + 2`, `q - 1` peers store a claim, because no more need be running. All `f` liars together can then hide it.
- An earlier host that was only frozen forked the log too. That is [bug 183](bug-183-frozen-host-forks-log.md).

## Tests

`SupersededDiskTest`, `MarkFileTest.rejectsARecentMarkThatIsWrittenBackAfterACrash` and `.readsACompleteDraftAndIgnoresATornOne`.
The file system without creation times and the power cut are simulated there, and were not tried for real.

The new messages at a start changed the trajectory of `FlowControlTest`'s one seed at five times the capacity, to 14.33 MB/s against its limit of 14.4.
That load with the command's default spread gave 13, 15, 13, 13, 9 and 6 MB/s for seeds 1 to 6 before this change, and 13, 13, 13, 13, 8 and 7 after it. The test had passed by the
luck of its seed (bug 56), so that case now runs six seeds with the same limits, and is expected to fail.

## Cost

- A vote waits for a second sync, of a new file. Four replicas and a load of 300 instructions/s shared four cores and a busy ext4 disk, in three alternating pairs of runs.
  From second 10 to 15 the p50 was 230, 221 and 212 ms before the change, and 252, 220 and 224 ms after it. The p99 was 309, 304 and 275 ms, and then 457, 310 and 295 ms. Full load was not measured.
- A replacement votes one round trip and two syncs later. A trusted disk that restarts into a snapshot first hears from a quorum.
- A liar that has false replacement nonces committed just after a restart of all makes each replica ask all others once.
- There are two new peer messages, and the file `disk-claims`. The `twin` liar now hides its claims, or its two replicas would expose each other.
