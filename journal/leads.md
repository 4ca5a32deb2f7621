# Suspicions that were tried without a find

Independent model testers tried these on real processes, on commit `2de0d0ab`. Those that gave a bug have their own file.

| Suspicion | What was done |
|---|---|
| A replica lies to a gateway | 19 kinds of altered answer gave no wrong result. A mistake in the harness voided the comparison of feeds for 11 |
| A proxy alters answers to the SDK | 188 rounds held |
| A really full disk | Full ext4 loop devices held |
| Evidence files | They verified, and named exactly the liars |
| Replayed, foreign or expired proposals; a leader's own removal | Held through the commands, without a liar |
| Approval with a vote key, or dropping a governance key | The commands refuse both. The replicas' checks were not tried |
| Sustained instructions of 1 MiB | Nine a second for 125 s lost nothing |
| Two committees with damaged disks | Held |
| Backfill of long idle ranges | Ranges of 600 blocks, with kills, held |
| Damage in an adopted archive | Three damaged bytes were repaired. False positions were not tried |
| `audit --data` on a hole that was just repaired | It fails, as docs/reference/audit.md allows until the next index checkpoint. It was not run again after one |
| No boundary in an epoch's first 16 blocks | Only read; it is documented |
| The systemd unit and the alerts | `systemd-analyze verify` and `promtool` pass. The unit was not run, and no alert was fired |

## Read, but not tried

- A replica that a recovery plan names, and that freezes before it has recovered, keeps the plan's permission to sign and to skip the second nonce. If it is replaced and then wakes, it may count as a liar.
- A frozen process appends a few safety records before it finds its [mark taken over](bugs/bug-233-two-processes-share-mark.md). If its successor on a copy had made even fewer changes, the earlier directory would pass the next start's check.
- A damaged survivor could report a lock below its blocks to a recovery plan. That became [bug 360](bugs/bug-333-plan-ignores-offline-replica.md).

## Seen, but not traced

- `simulate --disk-loss --governance` throws a `NullPointerException` in about 1 of 80 seeds.

## Seen once, without a control

- After several archive losses and repairs of an upgraded replica, its backfill restored only about one block a second. It stayed unready.
- After three of five disks were emptied and both survivors had changed their hosts, `recovery propose` reached only the empty replicas. With four members they are a quorum: the draft resumed from block 0, named the missing survivor and warned. Signed regardless, it discarded a saved payment (one run). That became [bug 333](bugs/bug-333-plan-ignores-offline-replica.md).

