# Bug 46: a lost block disabled a stream

**Found by** independent model testers. All replicas lost the block with a stream's last instruction. `connect` on that stream then failed for good.

**Cause.** `GetNextSequences` read each stream's last run, although the certified counters in the same answer sufficed.

**Fix.** A run that cannot be read is left out if the stream has nothing above its certified counter. Released clients already accept that.

**Test.** `ReadApiTest.aStreamContinuesFromItsCertifiedCounterIfItsLastBlockIsLost` failed before the fix.

**Cost.** None.
