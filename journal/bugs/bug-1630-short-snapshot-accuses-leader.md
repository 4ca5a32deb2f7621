# Bug 1630: a short jump by a snapshot made a replica accuse a correct leader

**Found by** the simulator, in unreleased code. A promoted site installed the state at height 177 after it had executed 173. The next block certified state 176, whose digest it lacked, so it reported the block as invalid.

**Cause.** Only a gap of over four blocks between summaries counted as a snapshot's. From protocol version 6 on any block can have a summary, so a shorter gap can skip one too.

**Fix.** Every gap counts. A block that names a state in one gets no vote and no verdict until it is certified. A leader that names a height without a summary is thus replaced for a late commit, instead of at once.

**Test.** `ExecutedStatesTest.aSnapshotMaySkipASingleState`.
