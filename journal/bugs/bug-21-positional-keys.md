# Bug 21: a corrected file paid its settled transactions again

**Found by** an independent model tester. One transaction settled three times: in the first file, in that file without its rejected transaction, and under a new `MsgId`.

**Cause.** Without `UETR` or `TxId`, the key was the `MsgId` and the position. A correction changes both.

**Fix.** Such a transaction gets `FF01`. No other key is sound: `EndToEndId` is the customer's and often `NOTPROVIDED`, `InstrId` may be numbered anew
in each file, and a hash of the content would report the second of two equal payments as settled.

The old key is still looked up, so a file that 0.2.0 settled gets its first statuses. In a changed file nothing identifies such a transaction, and it gets `FF01` like a new one.
Banks must therefore finish those files before they add identifiers.

**Tests.** `IsoValidationTest.rejectsATransactionWithoutAStableIdentifier`, `IsoRetryTest.repeatsTheStatusOfWhatThePreviousVersionSettled`.

**Cost.** A program that sends neither identifier must add one.
