# Bug 325: a settled transaction with a control character is rejected

**Fixed in 0.4.0.** `ElementCopier` drops control characters from the whitespace around a value, so the retry has the stored digest. One inside a value refuses the whole file.
Refusing both would also have ended the `RJCT`, but not the 400. Test: `IsoRetryTest.repeatsTheFirstStatusWithControlCharactersAroundAValue`.

**Found by** an independent model tester, who read the fix of bug 286. In 2 of 2 runs, a transaction that 0.2.0 had settled got `RJCT AM05` after the upgrade, or 400 if it was alone in its file.
It needs XML 1.1, with U+000B or U+001F at the start or end of a value.

**Cause.** `ElementCopier.checkText` does not strip such a value, so the retry differs from the stored message.
