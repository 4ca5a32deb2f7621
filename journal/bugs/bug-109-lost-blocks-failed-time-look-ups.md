# Bug 109: lost blocks failed time look-ups of intact ones

**Found by** an independent model tester, on four real replicas.

**How it showed.** After about 70 blocks were lost everywhere, `findBlockAfter` of a nearby time failed, or took 15 to 28 s.

**Cause.** The binary search failed if any block that it probed was missing.

**Fix.** A missing block counts as the next intact one, which keeps the search monotonic. It now fails only if the answer, or the block before it,
has lost its commit record. No proof exists then, since the lost timestamp decides the answer. No other approach was tried.

**Test.** `LostBlockTest.findsEachIntactBlockByTime`.

**Cost.** Probes bypass the cache of provable blocks. Not measured.
