# Bug 1392: polling a pruned key kept a restored key at 410

Fixed; no release had it. **Found by** an independent model tester. One caller polled a key whose record was pruned. Another key, whose lost block had been restored, got 410 until the polling ended.

**Cause.** The fix of bug 1262 starts no look-up for 20 s after a failed one. The polled key took each next attempt, and always failed.

**Fix.** `UnknownIndexes` queues the identifiers that are requested during the delay. After each failed look-up it looks up the oldest of them, one at a time, for up to 5 s and 128 identifiers. No request waits for those.
It keeps the indexes that it has found.

**Not chosen.** A delay for each key: many keys of one lost block would occupy the client without a pause. Excluding pruned keys: a key of a block that is still lost does the same harm.

**Test.** `UnknownIndexesTest.aRestoredKeyGetsItsIndexWhileOthersArePolled` failed before the fix.

**Cost.** Up to 128 more look-ups in 20 s, of which one may be in a lost block. A restored key waits for one more delay for each polled key of a lost block ahead of it.
