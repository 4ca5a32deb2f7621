# Bug 1601: a restored replica committed a stored block that a plan gave up

**Found by** `DiscardedLogTest.aLostReplicaThatRestartsDuringAPlanCopiesNoGivenUpBlock`, once changes of the core had moved its trace. The backup then ended with a block above the plan's.

**Cause.** Without a lease a replica commits the blocks on its own disk. After a restart during the plan, the holder of the discarded log sent it the certificate of that last block. It committed the block, and could then not join the resumed log without an empty disk.

**Fix.** A disk that is no witness commits, without a lease, only the blocks for which it has the certificate itself. The test is unchanged.
