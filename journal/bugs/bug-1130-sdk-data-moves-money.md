# Bug 1130: a program's own data could move money

**Fixed. Found by** a review of the docs' caveats. The ledger reads every instruction. `submit` refused a file that decodes as a payment, but the SDK signed any bytes.

**Fix.** `submit`, `trySubmit`, `prepare` and `submitBundle` refuse such bytes under the ledger, unless they are marked. `toBytes()` of the ledger's instructions marks its result, so the documented way to pay still works. Retries and gateways' streams are not checked.

| Option | Verdict |
|---|---|
| A switch on the client, like `--allow-transfers` | Every paying program would fail until it sets it, and one that both pays and stores data would lose the guard |
| Overloads for `Transfer` and `LedgerInstruction` | Cleaner, since equal `Bytes` would behave equally, but every paying program would fail too |

**Test.** `TransferGuardTest` failed before the fix.

**Cost.** A program that submits stored or assembled instructions must call `markForLedger()`. `Bytes` has one more field. Speed was not measured.
