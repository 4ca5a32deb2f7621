# Bug 1261: the SDK signed a program's data for the ledger while a jar ran

Fixed; no release had it. **Found by** an independent model tester, by reading.

**Cause.** The guard of [bug 1130](bug-1130-sdk-data-moves-money.md) looked at the latest application. From version 5 on, a bundle names the one that ran when its client connected.
If that was the ledger, and a record brought the ledger back before the bundle was ordered, data that decodes as a payment moved money.

**Fix.** From version 5 on, the guard looks at the application that the bundle names. Under version 4 a bundle names none, so the latest one still decides.

**Test.** `TransferGuardTest.theApplicationThatAnInstructionNamesDecides` failed before the fix. **Cost.** Not measured.
