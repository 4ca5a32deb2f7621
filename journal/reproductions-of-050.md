# The reproduction scripts and the recorded check on 0.5.0

An independent model tester ran 178 of the 195 scripts: 107 on `fb10b3bd` and 69 on `6a5fbbac` held, and two had no verdict. Most of those about gateways and plans ran only on the earlier commit.
`archive_import_hides_short_backup` lost its race six times, and `restored_range_lacks_certificates` was not repeated after its adaptation. Those that write over 3 GB were skipped.
`cheap_instructions_stall_execution` held in a separate run: an outcome took 329 ms at the median, and at most 963 ms.

A second model tester judged 21 of the 23 adapted files as strict. The tarball's script now compares outcomes again, and the original of `gateway_new_table_needs_expired_block` held too.

| Scripts | Adaptation |
|---|---|
| Plans from backups | `--give-up-from-index 0`, and under version 4 `--give-up-changes` where a record is lost |
| Gateways with checkpoints | `--allow-shared-disk`. A new gateway's first payment has index 10 |
| `migrate` | `--latest` |
| Programs that submit ledger instructions from hex | `markForLedger()` |
| Programs that build their own tokens under a jar | `getApplicationId()` |
| Feeds | Resume at `getNextCursor`. After a plan, a read of a pruned index needs its term |
| Equal runs of `submit` at once | A token file for each |
| A `UETR` that is dated ahead | Requires `DT01` at 450 s, and pays at 297 s |
| Lost keys, and a move to an HSM | `--replace-lost-keys`, and the decryption key first |
| Upgrades from 0.3.0 | Go through 0.4.0 |

The scripts of bugs 1124 to 1126, 1220, 1221 and of version 4's context loader held unchanged on `6a5fbbac`. Those of bug 1129 and of constant locales now end in the refusal that is their fix.

## The recorded check, on `6a5fbbac`

With seven members and a liar it held, on 58,519 entries. An upgrade from 0.4.0 under load held, with 5,801 payments.

**With a plan and retention it was no clean pass.** The checker's model lacked the terms of reservations, which explained 915 of its 919 reports. The other four concern two transactions that got `PDNG` after an earlier `RJCT DT01`.
Neither was paid, and that answer is documented once the rejection is pruned. One rejection was. The other was about 115 s old under a retention of 60 s, but no logged horizon shows that it was pruned. A later tester found that answer correct.

## The recorded check, on `e16ea5c3`

The checker now has the terms of reservations and `PDNG`, and noticed 47 of 47 planted errors. On `0a37ed40` all its cases held, some after a correction of the checker. These runs were on a saturated machine.

| Case | Result |
|---|---|
| A liar; a liar on reads; jars and their upgrades; an upgrade from 0.4.0 under load; the demo | Held |
| A plan and retention | Two reports: new keys were refused after both key tables had been rolled back during a long stall, as documented |
| A plan that gives up blocks | No clean verdict. Pruning overtook the recorder, and 26 keys were refused below a cutoff that the plan had dropped |
| Lost keys, with TLS | No verdict. Pruning overtook the recorder twice |
| The scripts of bugs 1001 to 1063 | 25 held, one lacked its tarball, and 46 did not run. No other script ran |

## Seeds with observers, governance and disk loss

On `e16ea5c3`, 3,800 seeds from 2000000 with four members held, as did 1,000 from 2100000 with five and 200 from 2200000 with eight.
On `ff0f1dfc`, one of 8,000 from 3000000 with four members [violated an invariant](bugs/bug-1354-lane-signature-before-recovery.md).
On `5b7414e7`, 5,000 from 4000000 with four members held. Four on slow networks needed up to 5.3 s to recover, and no other over 5 s.
So did 1,000 from 4200000 with seven members, and 14,000 from 4100000 with four members, retention and disk loss. Of those, 27 on slow networks needed over 5 s, and at most 8.5 s.

## All scripts, on `a452cb24` and `fa839a02`

175 of 193 held on `a452cb24`. Sixteen of the others needed an adaptation or a repeat on a less busy machine, and held on later commits. `anonymous_caller_bypasses_freshness_limit` and `rolling_disk_replacement` failed in their set-up on the saturated machine. The two timed scripts were not among the 193.
The adaptations are those of the first table, and these. An independent model tester found six of the 23 files weaker, and made them as strict.

| Script | Adaptation |
|---|---|
| `lost_archive` | Stops the replica, which now stays up without its archive |
| `readiness_query_stops_all_replicas` | Wraps the description in an unsigned governance record |
| `gateway_repeated_post_after_plan_unpaid` | Requires that the unchanged post and void move nothing, and then names the new ids |
| The plans that must not drop a payment | Require the refusal, or consent only above the payment's index |

A rebuilt recorded check held on `a452cb24` with liars, plans that give up blocks, retention, lost keys with TLS, standbys and jars, and noticed 54 of 54 planted errors. Five earlier runs had reported errors of the checker, or documented behaviour.
Its labs shared saturated cores, so up to three quarters of the gateways' requests failed. It had no S3 and only one committee.

## All scripts and the recorded check, on `5b7414e7`

Every script ran, except that of bug 72, which the last table covers. 190 held at once. `retry_slow_link_livelock` [fails in some runs](bugs/bug-1388-rerun-over-slow-link-times-out.md).
`gateway_settled_key_reported_unknown` got a documented 503 in its set-up, and held in a second run. Two held once their restart under another time also wrote `confirmed-date`; nobody has reviewed that adaptation.

| Case of the recorded check | Result |
|---|---|
| A liar; a plan with retention; standbys; jars; an upgrade from 0.4.0 under load | Held |
| A plan that gives up blocks | Four reports. Between the restore and the new term, `submit` exited with 2 for a client key that the backups did not list. That is documented, and the same command paid afterwards. The checker has no allowance for it |
| Lost keys, with TLS | Held without other faults. Two runs with faults had no violation, but no verdict: the gateways rebuilt their tables without a gap, probably from a voter that had pruned less (bug 1390) |

## All fixes against 0.4.0

Three alternating runs on 32 cores of an AMD EPYC guest. Everything was saved. In the last run of `ff0f1dfc` the host withheld 7% of the CPU, and in the others at most 2%.

| Figure | `45cf79e3` | `ff0f1dfc` |
|---|---|---|
| 28 members at 10,000/s: longest wait after the split, s | 3.0, 2.7, 2.4 | 2.7, 2.6, 4.1 |
| The same after the power cut, s | 8.2, 7.9, 8.0 | 6.8, 7.2, 12.8 |
| 4 members at 120,000/s: p99, ms | 296, 297, 344 | 297, 293, 359 |

The same for `8ced57c8`, with 28 members. Everything was saved. The power cut took longer than under 0.4.0 in each pair of runs.

| Figure | `45cf79e3` | `8ced57c8` |
|---|---|---|
| Longest wait after the split, s | 3.0, 2.7, 2.7 | 3.1, 2.9, 3.3 |
| The same after the power cut, s | 6.1, 7.2, 7.1 | 7.6, 7.8, 7.4 |
| CPU time of the run, s | 2,665, 2,658, 2,621 | 2,692, 2,641, 2,744 |
