# Bug 212: a replica whose key rotation was discarded never exited

**Found by** an independent model tester, on `2de0d0ab`.

**How it showed.** A member rotated its replica keys, and a plan gave up that record. Its replica then ran at its old height without mentioning the plan. The others were unharmed.

**Cause.** Peers refused its certificate, so they could not tell it, and it asked their client API only for later boundaries.

**Fix.** A replica whose certificate comes from a record compares all its boundaries with its peers' after eight block timeouts without a commit, and then at doubling intervals. It exits with 2 if a later term has discarded one.

The first version did so only in a process that had never committed, and a second tester showed that a paused one kept running.
That tester once saw `status` print a false `NO QUORUM` meanwhile. By reading, the command had taken that replica's boundaries first. That is not fixed, and remains possible until the replica exits.

**Test.** `GovernanceCommandsTest.aReplicaStopsIfAPlanHasDiscardedTheRotationOfItsKeys` failed before the fix.

**Cost.** One pairing for each epoch in each comparison, on the discovery thread.
