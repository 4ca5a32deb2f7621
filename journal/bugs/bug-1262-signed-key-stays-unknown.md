# Bug 1262: a pending payment in a lost block got 410 even after the block was restored

Fixed; no release had it. **Found by** an independent model tester, by reading.

**Cause.** A writer that restarts fills its gap from the keys that it stored before signing. Those have no index, and nothing read a record again once it had left the gap.

**Fix.** The writer looks such a record up when its key is asked for (`UnknownIndexes`). It does one look-up at a time, and none for 20 s after one has failed, since a read of a lost block occupies the client.

**Not chosen.** Leaving the records in the gap would refuse all undated new keys for as long as the block is lost.

**Test.** `PrunedKeysTest.aSignedKeyOfALostBlockGetsItsIndexOnceTheBlockIsRestored` failed before the fix. It has not run on real processes.

**Cost.** Once in 20 s, the 410 for such a key waits for a failing look-up. During that pause a restored key gets 410 too. Not measured. Bug 1392 keeps another key from prolonging that.
