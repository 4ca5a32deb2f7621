# Bug 1321: measured execution times deposed a correct leader

Fixed; never released. An independent model tester found it in the [fix of bug 1046](bug-1046-cheap-instructions-stall-execution.md): pauses of 180 ms deposed three of five leaders.

**Cause.** The leader held a member by its own measurements, and validators excused it by theirs, with a fixed margin. Any margin fails for a leader that is slow enough. Validators also withheld votes by their own measurements.

**Fix.** No replica judges another by measured times. Vote withholding and the margins are deleted. A leader serves every demanded and watched bundle, and a validator applies the budget when it accepts one.
It counts the bundles that it already watches, or a resent flood would pass through it.

**Tests.** `ExecutionBudgetTest.leaderServesValidatorsWhateverItHasMeasured` failed before, and replaces two tests that pinned the budget on those routes. The test of vote withholding became an expected failure of bug 1046.
In two runs of `penalty_deposes_leader.py`, none of ten paused leaders missed an inclusion deadline. One was replaced as "disconnected or silent", and one run had two changes of leader before its load began. The machine was busy.

**Cost.** A lying leader or validator can ignore the budget; that is open in bug 1046.
