# The reproduction scripts and the recorded check on 0.5.0

An independent model tester ran 178 of the 195 scripts: 107 on `fb10b3bd` and 69 on `6a5fbbac` held, and two had no verdict. Most of those about gateways and plans ran only on the earlier commit.
`archive_import_hides_short_backup` lost its race six times, and `restored_range_lacks_certificates` was not repeated after its adaptation. Those that write over 3 GB were skipped.
`cheap_instructions_stall_execution` held in a separate run: an outcome took 329 ms at the median, and at most 963 ms.

Nobody else has checked these adaptations:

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
Neither was paid, and that answer is documented once the rejection is pruned. One rejection was. The other was about 115 s old under a retention of 60 s, but no logged horizon shows that it was pruned. That is not traced.

## Seeds with observers, governance and disk loss, on `6a5fbbac`

2,000 seeds from 900000 with four members held. Of 1,000 from 910000 with five, one stalled after a plan, and none violated safety. That was [bug 1178](bugs/bug-1178-plan-promotes-lost-standby.md), and the seed holds with its fix:

```sh
./tierlog simulate --seed 910936 --members 5 --governance --observers --disk-loss --trace
```

## Seeds with observers, governance and disk loss, after the fix of bug 1178

| Members | Seeds | Result |
|---|---|---|
| 4 | 2,830 from 1000000 | All held. The first 2,500 ran before the fix of bug 1237 |
| 5 | 800 from 1010000 | Seed 1010632 reported a stall, as it does on `0a37ed40` |
| 8 | 150 from 1020000 | All held |

In seed 1010632, a removal committed just after two disks were emptied, and left three trusted disks of five. The simulated operators had decided before it that no plan was needed.
They now decide again if the voters have changed, and the seed holds with one plan.
