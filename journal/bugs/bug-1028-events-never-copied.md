# Bug 1028: replacing every disk destroyed the events above a lost block

Fixed. **Found by** an independent model tester, on real processes. All replicas had lost one block. Their disks were then replaced one at a time, each after `/readyz` said
"no member has more of them". After the last one, `feed --from 0` and `events` failed on every replica, for a member that was no party to the lost block. Entries and outcomes were still served.
A review added that events below the snapshot were never restored after damage or a lost archive, so their copies only dwindled.

**Cause.** Only execution wrote events, and nothing recorded which were missing. Nobody can execute above a lost block, and the repair of outcomes discarded its events.

**Fix.** `EventCoverage` records the stored batches of each feed against the sizes in the certified state. The difference counts as missing history. `EventBackfill` copies it from peers with range proofs,
and `HistoryExecutor` recomputes what no peer supplies. A failed read, an absent file and the scrub each cause an `EventScan`, which rebuilds the coverage.

| Option | Verdict |
|---|---|
| Copy in `PeerSweep`, as soon as batches are missing | Rejected on paper: every new disk would store its events twice, since executing the backfill produces them |
| Write copies into the files of execution | Rejected on paper: those are ordered by height and cover all members, and a batch does not state its height |
| Read all files at each start instead of storing the coverage | Rejected on paper: a year has about 100,000 archived files |
| Recompute each span once for each loss | Failed in `computesEventsAgainThatEveryReplicaHasLost`: damage above the stored snapshot was never reached. A span is now repeated until its snapshot has passed the loss |

The first version let the check of the files decide which were gone. It could then delete a file that had returned, and scanned once for each file of a lost archive. The scan now decides.

**Tests.** `LostBlockTest.keepsEventsAboveALostBlockWhenEveryDiskIsReplaced` was expected to fail, and passes unchanged. `EventRepairTest` was written after the fix. It covers damage, forged answers, deleted files and a loss on every replica.
`disk_replacement_loses_events.py` holds unchanged. In another run on real processes, one replica lost its archive and the other three then lost all event files in turn. Each became ready, and a feed of 378 lines was unchanged.

**Cost.** Not measured. Each snapshot writes one more small file, the scrub also reads the events, and each new horizon reads its base snapshot once more.
The first start on a directory of 0.4.0 reads all event files, and `/readyz` fails until that ends. The opening waits for about 64 MiB of them.

**Limit.** The scan trusts checksums. Events of a discarded log that execution never overwrites, because they are above a lost block, count as stored; their proofs fail, and clients ask another replica.
