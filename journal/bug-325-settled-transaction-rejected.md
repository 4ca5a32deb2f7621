# Bug 325: a settled transaction with a control character is rejected (open)

**Found by** an independent model tester, who read the fix of bug 286. In 2 of 2 runs, a transaction that 0.2.0 had settled got `RJCT AM05` after the upgrade, or 400 if it was alone in its file.
It needs XML 1.1, with U+000B or U+001F at the start or end of a value.

**Cause.** `ElementCopier.checkText` does not strip such a value, so the retry differs from the stored message.

**Fix.** None tried. **Test.** None.
