# Bug 324: an invalid group header rejects new transactions for good

**Fixed in 0.4.0,** by deleting the path for files with an error. An invalid file gets 400 before any key is looked up, and writes nothing.
Test: `IsoRetryTest.writesNothingForAnInvalidFileThatRepeatsASettledTransaction`.

**Found by** an independent model tester, in 2 of 2 runs. It is a regression of the fix of bug 286, which stays because its 400 denied settled payments.

**How it showed.** A file with a settled transaction, a new one and a malformed date in its header got `ACSC` and `RJCT DT01`. Correcting the header did not lift the rejection.

**Cause.** `FileSettlement.findEarlierPayments` requires only the file's payments to be in the log, and a transaction that the header made invalid is none.
