# Bug 1118: two gateways with intact disks could still lose keys

Fixed. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1005](bug-1005-gateway-with-intact-disk-loses-keys.md). During a stall, the writer was killed with a payment pending, and its standby 4 s later. The log then ordered
the payment and the standby's generation record, and pruned both. Afterwards every new undated key got 410. Nothing was paid twice.

**Cause.** It is also that of bugs [1119](bug-1119-second-plan-loses-pruned-keys.md) and [1120](bug-1120-late-start-after-plan-leaves-gap.md): nothing that survives pruning showed which writer a pruned identifier belongs to.
A generation record says only that a gateway has tried to take over.

**Fix.** A writer completes and syncs its table, orders a `WriterStart` with its term and its first sequence on each stream, and only then signs payments. So either no start follows a killed writer's, and its signed keys
stand, or the successor's disk has them. If the successor had to skip them, its start record says exactly which were ordered. Tables and checkpoints keep each start as a row, so this also works after that record is pruned.

| Rejected option | Why |
|---|---|
| Each gateway offers its generations and signed keys to the writer | The standby would have to come back although it has signed nothing |
| Streams that rotate with the generation | It needs no record, but renewals wrap around within a few periods |
| No start record when a writer succeeds itself | An old copy of its disk would then take an unordered key for the ordered one, which could be paid twice |

A rebuild after a plan keeps the signed keys, since their start record shows whether they still count. It drops them only for a log with another fingerprint.

**Cost.** A takeover or a renewal takes one more commit and one sync before the first payment, which was not measured. A gateway of 0.4.0 orders no start record, so it must not become the writer after one of this release.

**Tests.** `PrunedKeysTest.losesNoKeyIfAStandbyIsKilledDuringItsTakeover` and `.aKilledWriterSuppliesItsPendingKeysAfterALaterWriterIsPrunedToo`, `.aRebuildAfterAPlanKeepsTheSignedKeys`. `PaymentWriterTest` pinned one record for a takeover, and now two.
