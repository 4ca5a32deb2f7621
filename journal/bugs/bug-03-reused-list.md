# Bug 3: `submitBundle` confirmed payments that were not in the log

**Found by** an independent model tester. A caller refilled one `ArrayList` for each batch. All 100 futures succeeded, 80 to 90 payments were missing, and the last ten settled up to ten times.

**Cause.** `submitBundle` and `getNextSequences` read the caller's list later, on the event loop. The same held for the array inside every instruction of `submit`, `prepare`, `retry` and `retryAll`, which only a sentence in the docs protected.

**Fix.** Each method copies its lists and instructions before it returns. `findIndexes`, `getOutcomes` and `retryAll` already copied their collections.

**Test.** `SubmitTest.aCallerMayReuseItsListsAndArraysOnceTheCallHasReturned` blocks the event loop while the caller overwrites its arguments. It failed before the fix.

**Cost.** One more copy of each instruction in the client. Its time was not measured.
