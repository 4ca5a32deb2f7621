# Bug 105: an absence had a log size above the instruction

**Found by** an independent model tester. A liar answered with valid old counters and a new certificate. `read --id --json` then denied index 17 at log size 18.

**Cause.** The absence is proven for the floor before the call, and the command printed the floor after it.

**Fix.** It prints the floor before the call.

**Test.** `CommandOutputTest.anAbsenceIsStampedWithTheLogSizeForWhichItIsProven` failed before the fix.

**Cost.** None.
