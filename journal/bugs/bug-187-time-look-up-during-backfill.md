# Bug 187: a backfilling replica answered a time look-up with the wrong block

**Found by** an independent model tester, in eight answers during 32 backfills. The SDK rejected each proof, and asked elsewhere.

**Cause.** The fix of [bug 109](bug-109-lost-blocks-failed-time-look-ups.md) gives a missing block the time of the next intact one, and relied on
the proof failing if the search ended there. Backfill could store the block in between.

**Fix.** The block that is found is compared with the time, and an earlier one gets `UNAVAILABLE`. No other approach was tried.

**Test.** `LostBlockTest.refusesATimeSearchThatEndsAtABlockWhichArrivedDuringIt`.

**Cost.** One read of a cached block.
