# The reproductions and the recorded check after the redesign

A model that wrote none of the product ran the earlier testers' scripts on real processes of `a0fda07a`, after flow control, failover and the commit path had been redesigned.
The scripts are not in the repository. Up to nine ran at once on 12 shared cores, with a load average of 60 to 160, so these runs say nothing about time bounds. The later ones used only the JVM's first compiler.

Of 121 scripts, 102 held then, and 6 are replaced by tests. A second model later [ran the other 13](#the-remaining-13-scripts), and [reviewed](#review-of-the-adaptations-and-replacements) the adaptations and the replacements.

## Scripts that held after an adaptation

| Script | Adaptation |
|---|---|
| `term_notice_stops_all_replicas`, `plan_revives_losing_bundle`, `sparse_state_leader_blocks_reads` | The liar's classes have moved. The first two liars also lose their own new checks, so that they still send the lie |
| `full_disk_deletes_key_table`, `gateway_certificate_expires_silently`, `vanished_readers_keep_feeds` | A gateway with TLS needs `--roles` |
| `gateway_grpc_answers_too_large` | It calls the streaming methods, and requires all 100,000 and 200,000 rows |
| `gateway_double_payment` | A payment no longer extends RocksDB's manifest, so the script parses it to find the last record |
| `iso_encrypted_for_stale_keys` | It also rotates the decryption key, which is now separate from the client key |
| `gateway_standby_stale_term`, `gateway_settled_key_reported_unknown` | Log lines say generation instead of term. The second script's first adapted run ended without a verdict, because no payment of its batch had settled. Probably all had expired, after at most 20 s |
| `connect_needs_last_run_block` | It searches for version 4's bundle header. **It missed its limit of 80 s in one run**, and the gateway started in 56 s in the other. A table whose last record is lost is checked twice, and each check waits about 20 s for reads that time out |

## Scripts that tests replace

| Script | Why it no longer applies | Test |
|---|---|---|
| `gateway_host_clock_extends_key`, `lowered_retention_hides_payment` | They reuse an undated key, which is now [permanent](permanent-keys.md) | `KeyCutoffTest.paysNoRetryTwice`, `.answersADatedKeyForItsRetentionAndThenForgetsAndRefusesIt`, `.keepsTheCutoffWithAnyRetentionAndAnyEarlierTable` |
| `gateway_new_table_needs_expired_block` | The claim record that it damages is gone. Keys no longer expire either, so a new table waits for a lost record of any age. That is safer and less available than what the script asked for | `KeyIndexTest.needsACopyOfATableIfBlocksFromBeforeTheRetentionAreLost`, `.signsNothingUntilALostPaymentIsRestored` |
| `iso_key_id_collision_hides_message` | It gives a gateway a client key without the decryption key | `AttachmentCipherTest.decryptsWithEitherOfTwoKeysThatShareAnId` |
| `adopt_after_restore_mixed_archive` | Adoption is deleted | `ArchiveImportTest.stopsAtAGapAndLeavesTheRestToThePeers`, `.stopsAtEachForgeryAndContinuesFromAnHonestArchive` |
| `large_block_outcomes_unreadable` | Its block reached only 7,864,321 of the 8,388,609 instructions that it needs | `ReadTest.readsOutcomesThatExceedOneMessage`, which uses a fake replica |

## The remaining 13 scripts

Most of these write gigabytes. The first tester ran them side by side, which filled its disk. The second ran one or two at a time on `cdcb553b`, on four cores that other labs shared at times.

| Result | Scripts |
|---|---|
| Held unchanged | `archive_unmounted_before_first_deletion`, `hung_archive_reported_ready`, `killed_backfill_lacks_certificates`, `restored_range_lacks_certificates`, `restored_segment_overlaps_spans`, `scrub_misses_lost_block`, `s3_copy_timeout_stops_archiving`, `tarball_overwrites_previous_release` |
| Held unchanged, after a run whose replicas did not start within 60 s beside another lab | `s3_stalled_upload_hangs_archiver` |
| Held with segments of 64 MiB instead of 1 GiB, since it needed 10.5 GB | `lost_archive` |
| Held with `tierlog migrate`, which the changelog now requires | `released_large_batch_rejected` |
| **Failed in one of three runs** | `second_restore_reads_replaced_segment` |
| **Still fails (bug 72),** on 32 idle cores at `09f0861d`: 2.9 s after the split, but 7.1 s after the power cut | `outage_recovery_time`. [Fault results](../docs/reference/fault-results.md) has the same faults on real machines |

No third tester has checked those two adaptations.

The failed run had the most contended cores. The replica noticed the replaced segment by itself, but reopened its store to repair it, where the script expects a repair while it runs.
It then restored the blocks, and its audit passed, so nothing was lost or answered wrongly. `DamageIsolator` reopens the store by design if the hole holds a record that the replica starts from, or a block that is not yet executed.
Which of these applied is not traced. The guess was a snapshot that had been installed into that segment. The third run kept the replica down for 60 s more to force one, but logged none.

## After the fix of bug 136

Ten scripts on recovery plans, backups and empty disks ran again on the code of `09f0861d`. Seven held, among them `second_restore_reads_replaced_segment`.
Three end **without a verdict**, because they wait for replicas to copy a stalled log, which now [needs a plan](copying-after-a-plan.md): `backup_without_marks_is_trusted`,
`recovery_plan_ignores_restoring_replica` and `snapshot_voids_recovery_plan`. They have not been adapted.

## Review of the adaptations and replacements

| Script | As strict as the original? |
|---|---|
| `plan_revives_losing_bundle` | Yes. With the check of the term removed from all four replicas, it reports the double payment |
| `term_notice_stops_all_replicas`, `sparse_state_leader_blocks_reads` | Yes, by reading. Each still requires that the lie is sent, or that the liar leads |
| The three with `--roles`, the two with new log lines, `gateway_double_payment`, `iso_encrypted_for_stale_keys` | Yes, by reading. Faults, limits and verdicts are unchanged |
| `connect_needs_last_run_block` | Yes. It held in one more run |
| `gateway_grpc_answers_too_large` | Stricter on the rows, but of other methods. The unary ones now refuse such an answer, which the changelog says and `GrpcApiTest` checks |
| `gateway_host_clock_extends_key`, `lowered_retention_hides_payment` | The originals require that a key is paid again, which is now forbidden. The tests cover the same clock errors and retentions, with a model of the log |
| `gateway_new_table_needs_expired_block` | **No.** The original requires a takeover, and the tests require a refusal. The README lists that under its limits |
| `iso_key_id_collision_hides_message` | Yes at the cause, with keys that really collide. It starts no gateway |
| `adopt_after_restore_mixed_archive` | Yes, together with `ForeignSegmentTest.aRestoredDirectoryLeavesNoSegmentOfTheOtherBranchInTheArchive`, which the import's tests need for the restore |
| `large_block_outcomes_unreadable` | The fake replica shares the server's paging code, but not its handler. So the script ran again with a lower precondition, and read an outcome from a real block of 7,860,225 instructions, which has four pages |

## The recorded check

The [testers' checker](promise-check.md) found no violation in two runs of 8 replicas and 2 gateways at 800 instructions/s. `./tierlog demo` passed on the second build.

| Build | Lies | Faults and lies drawn | Log entries | All requests answered after the faults, by round |
|---|---|---|---|---|
| `a0fda07a` | One liar: delayed proposals, invalid certificates, a twin, demands for a leader change, withheld data | 54 | 164,190 | 5.0, 3.6, 4.5 and 5.9 s |
| `e6cab13a` with the [reverted fix of bug 770](bugs/bug-770-censored-stream-in-overload.md) | Two liars: floods, false replies | 39, with a recovery plan | 165,374 | 2.0, 1.7 and 1.8 s |

Neither run drew equivocation or censorship.

## A new disk under a jar

The jar kept its settings in a static and an instance field, as in [bug 660](bugs/bug-660-shared-application-factory.md). At 500 instructions/s, its settings changed three times and it was upgraded once.
Two disks were wiped, and one of those replicas was killed during its backfill. A learner then joined, and was promoted while another member was down.
The tables and the number of events matched all 70,140 receipts, and the three new disks passed their audits.

## Found by reading

- Bugs [770](bugs/bug-770-censored-stream-in-overload.md) and [771](bugs/bug-771-pruned-bundle-stays-queued.md). Nothing was found in revocation or in learners.
- The egress scheduler counts turns and not bytes. By calculation, a follower on a link of 20 Mbit/s gets 50 KB for each answer of 2 to 8 MiB to another member.
- With saturated CPUs, the replicas estimated loopback's capacity at 2 to 12 MB/s, in one sample during the first recorded run.
