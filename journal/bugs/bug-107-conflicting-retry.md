# Bug 107: a rerun called its own payment a conflict

**Found by** an independent model tester. A script computed `--expires-at` anew for each run with one `--token-file`. The rerun reported `conflict`, and the documented next step paid twice.

**Cause.** One status covered another writer's instruction, after which submitting again is right, and the token's own.

**Fix.** The second case is `token_reused`, with the index, and `ConflictException.isOwnToken` in the SDK. The first name began with "conflict", which the tester's script still matched, so it paid twice.

**Test.** `RepeatedSubmitTest.aRerunWithAnotherExpiryReportsThePaymentOfItsOwnToken` failed before the fix.

**Cost.** Scripts must expect the new status.
