# Bug 1406: a halted standby exited although a second plan had kept its blocks

**Fixed;** no release has it. **Found by** an independent model tester of the fix of [bug 1353](bug-1353-plan-resumes-from-halted-standby.md), in four runs of four on real processes.

**Symptom.** A second plan resumes from a halted standby's blocks, and the standby's own voter takes part. The standby exited with code 2, and asked for a new data directory, although its own was a prefix of the log.

**Cause.** A voter answered a `ReleaseQuery` in any term that was not lower than the query's, also if its log lacked that term. The answer arrived before the standby had compared the terms. The test of bug 1353 left that voter down.

**Fix.** A voter answers only if its epoch chain has the query's term. Otherwise the halted replica first learns the later term, and checks its log against that one.

**Rejected on paper.** Answering only in the query's own term. A replica would then wait needlessly where a later plan has kept the term that discarded its blocks.

**Test.** `HaltedStandbyTest.theHaltedStandbyFollowsASecondPlanThatIncludesItsVoter`, which fails without the fix.

**Cost.** One binary search over the epochs for each query.

**On real processes.** The tester's script held in one run.
