# Bug 153: the retry advice failed, and a finished run stayed unfinished

**Found by** an independent model tester, who tried to break the fix of bug 115.

**Cause.** The advice read as if `--expires-at` were to be added a second time. A retry with other `--receipts` deleted only one copy of the record.

**Fix.** The advice says to keep the expiry, and ends with the token again. Each record names all of its copies.

**Test.** `RepeatedSubmitTest.aRetryWithOtherReceiptsFinishesTheRunEverywhere`, and the check of the advice beside it, failed before the fix.

**Cost.** None.
