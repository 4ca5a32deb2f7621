# Bug 204: a forged receipt looked valid in the TypeScript verifier's output

**Found by** an independent model tester. The exit code was 1, but control characters erased the word `invalid` on a terminal.

**Cause.** The error quoted a field of the receipt. The fix of bug 40 had covered only Java.

**Fix.** The error line is escaped.

**Test.** A case in `receipt.test.ts`, which failed before the fix.

**Cost.** None.
