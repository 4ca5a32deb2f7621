# Bug 660: backfill changed the settings of the live application

An independent model tester saw a replica with a new disk exit with `execution diverged` under a jar. Only that symptom was recorded, so the cause below comes from reading the code,
and is the only one that was found.

**Cause.** Such a replica executes old and new blocks in turn, in two state machines, and both used one factory. The guide's factory returns itself as the application. If it keeps its settings
in a field, then creating the application of an old configuration changes the live one.

**Fix.** Each state machine loads the jar in a class loader of its own, which separates static fields too. The replica keeps each jar's bytes instead of its factory.

**Test.** `ApplicationReplayTest.executingOldBlocksDoesNotChangeTheSettingsOfNewOnes`.

A later run on real processes used such a jar, changed its setting twice, and then wiped two disks in turn. Both installed a snapshot and became ready, without a divergence.
