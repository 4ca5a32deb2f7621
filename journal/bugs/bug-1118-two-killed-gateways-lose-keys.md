# Bug 1118: two gateways with intact disks can still lose keys

Open. **Found by** an independent model tester, on real processes. It is a remainder of [bug 1005](bug-1005-gateway-with-intact-disk-loses-keys.md). During a stall, the writer was killed with a payment pending, and its standby 4 s later. The log then ordered
the payment and the standby's generation record, and pruned both. Afterwards every new undated key got 410. Nothing is paid twice.

**Cause.** The writer's signed keys count only if no later generation began below the horizon, and nothing that survives pruning shows that the standby's generation signed nothing.

| Option | Verdict |
|---|---|
| A second record before a generation's first payment, which a stream's counter keeps | Not tried. It narrows the window, but a standby that is killed after that record is the same case |
| Each gateway stores its generations, and offers them with its signed keys to the writer | Not tried. It would cover every case with intact disks |

**Test.** `PrunedKeysTest.losesNoKeyIfAStandbyIsKilledDuringItsTakeover`, which is expected to fail.
