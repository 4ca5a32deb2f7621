# Bug 1322: nothing woke deferred execution

Fixed; never released. An independent model tester found it in the [fix of bug 1241](bug-1241-new-disk-runs-replaced-jar.md). Under a jar, a restart at a bare quorum stalled the log for over 3 s in 6 of 50 trials, and deposed tier 2's leader.

**Cause,** by reading. `DeferringRunner` decides by the published status, but only a commit woke execution. A replica that had become a voter could not vote for the next state summary until another block was committed.

**Fix.** The protocol thread requests execution whenever it replaces the status of a syncing replica.

**Tests.** `restart_at_bare_quorum_halts_jar.py` had no stall in 50 trials, and the longest took 1.5 s. `DeferredExecutionTest` isolates a replica at the moment when it becomes a voter, and fails without the fix.

**Cost.** One request for each status while a replica syncs; not measured.
