# Open leads and gaps in the tests of 0.5.0

Independent model testers noted these without showing them twice. Unless a row says otherwise, it was only read. None has an expected-failure test.

| Subject | Lead |
|---|---|
| Jars | Seen once: a nearly full heap ends all replicas at a retroactive record. In three later runs, with heaps that rows had filled, none ended there. A jar that fills the heap outside its rows was not tried |
| Plans | A pruned follower needs `archive import` to be a source, as documented. `submit` checks the keys of a carried record, but not its jar or protocol version. Replicas of 0.4.0 report no retained boundaries, since they keep none. If the hosts have lost theirs, a prompt `propose` still misses an observer (1400). A replica that has committed a discarded boundary exits without `DeferredExit`; only an ignored or absent one can have one. The simulator lets voters reach observers without their connections (1364) |
| Discarded boundaries | The replaceable chain in `waitUntilListed` has no test. `fetchBoundaries` does not catch an `IllegalArgumentException` from a replica's chain. `verifyEvidence` lacks the check for one log. A replica that has stored a joined chain needs an empty disk. Clusters that 0.1.0 founded were not tried |
| Carried changes | Two carried moves may halt the log although no key is lost. `ReplicaKeyring` caches keys by configuration number, which a later term can now reassign without a restart (1411), and `FreshnessProxy` could cache a discarded key. `watchProgress` ends for good on a removal that a later term gives up |
| Callers | A forged readiness record now costs its sender 50 ms of budget, but the flood that had cost 0.55 cores was not rerun. A lagging replica still calls a new member invalid if the read's floor does not cover its boundary; the SDK fails over (1401) |
| Gateway | `UnknownIndexes` does not compare the entry with the key, and relies on the writer's ownership of that identifier. A dropped prefix is not restored if the gap is that of a lost block, so its repeated requests get 410 (1393). Since bug 1390, a lying voter that keeps pruned records could serve one each 2 s, and so hold up a gateway that has a complete checkpoint; a slow honest one did not. Seen once, with a retention of 16 s: a standby kept skipping records although a writer ran |
| Lost keys | Seen once: the log stalled for a retention period while one table was wiped and the other replaced by an old copy. The wiped standby reported ready before it had restored a key. Unknown keys got `outcome_unknown` for 13 s, and nothing was paid twice |
| Cutoffs | A gateway with a gap may have skipped a cutoff, and accepts any key with its prefix. So a key that has the prefix and is also a UUIDv7 below the cutoff is not barred there. The fix of bug 1345 appears to close this; it was not run |
| Archives | If pruning deletes a segment that bug 1252's fix holds, a later one may be released without a snapshot; one run did not show it. `DamageIsolator.readBlock` records no lost range for a hole that it already knows |
| Clocks | While corrected clocks are behind the log's time, a confirmed step is not stored, so each restart of nearly all replicas needs `confirmed-date` again. A reference that could not be stored is not written again until it changes. Release 0.4.0 deletes its reference at SIGTERM, so a manual upgrade confirms a step. Catching up while the log's time stands still may inflate `LoadMeter.epochPeakRate` for the epoch |
| Restarts | A restarted validator's longer timeouts count from its start, and its round's timer runs before it may vote. That is [a cause of bug 74](packed-lab-restart.md) |
| Recorded checks | Seen once: a former liar that stayed `recovering in lane 0` for 75 s |
| Marks | The mark is on the data volume, without consent, if the keys are there. A snapshot of that volume is then an unnoticed rollback, as documented. A host with one volume has no better location |

Refuted: a partly deleted `keys/previous` blocked no update, for ten sets of missing files (`PrunedKeysTest.aPartlyDeletedPreviousTableDoesNotBlockATableWithAGap`).

## Gaps in the tests

- `ExecutionBudgetTest`'s case of a lying leader is weaker than its original, by an independent model tester's reading: it checks inclusion instead of the vote.
- Bug 1422 has no test, and its cause is not verified.
- `GovernanceCluster` releases a port before its replica binds it. Another test JVM took one once, with ten running at a time.
- The plans of `simulate` never have a change to carry, and its replicas make no boundary offers.
- Most seeded tests, `simulate liars` and `simulate load` found their clusters at protocol version 4, because the cluster id decides each seed's scenario. `simulate` and `CombinedFaultsTest` use version 5.
- Every script that signs a plan from backups now needs `--give-up-from-index`. One that stages this build as version 4 over 0.3.0 must go through 0.4.0.
- No single fix has had its cost in speed measured, apart from those of bug 74, which a tester has only read. The table below covers all fixes up to `71168e48` together.

## Recovery with all fixes

28 members at 10,000/s on 32 cores of an AMD EPYC guest, in three alternating runs, with a split of 10 s and then a power cut. Everything was saved in each run.

| Figure | 0.4.0 | With the fixes |
|---|---|---|
| Longest wait after the split, in s | 3.7, 2.7, 3.1 | 2.4, 2.7, 3.1 |
| Longest wait after the power cut, in s | 9.5, 7.4, 8.7 | 8.0, 7.8, 10.6 |
| p99 of the last 10 s, in ms | 473, 460, 493 | 414, 419, 559 |
| CPU time of the run, in s | 2,632, 2,655, 2,697 | 2,667, 2,654, 2,851 |

The same comparison for the later fixes, up to `1b4fe013`. It runs no gateway and no jar. Everything was saved in each run.

| Figure | `71168e48` | `1b4fe013` |
|---|---|---|
| Longest wait after the split, in s | 3.2, 2.7, 2.7 | 2.9, 2.4, 2.4 |
| Longest wait after the power cut, in s | 9.0, 8.0, 8.2 | 6.9, 8.9, 9.7 |
| p99 of the last 10 s, in ms | 515, 532, 484 | 671, 509, 450 |
| CPU time of the run, in s | 2,765, 2,711, 2,735 | 2,776, 2,767, 2,764 |
