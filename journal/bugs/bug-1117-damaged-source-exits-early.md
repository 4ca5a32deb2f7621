# Bug 1117: a damaged source exited before its history was copied

**Fixed. Found by** an independent model tester, against the first fix of [bug 1027](bug-1027-plan-drops-blocks-below-lost-one.md). A source that restarted, or was cut off for two minutes, exited with the only copy of the rest of the history.

**Cause.** It took two minutes without a request as proof that its peers had finished, and knew of requests only from memory.

**Fix.** The timer is gone. A voter with a discarded block halts, serves its history, and asks the others (`ReleaseQuery`). One answers once it has the plan's term, and lacks nothing that the asker may have. After more than `f` answers the voter exits (`DeferredExit`).

**Wrong guess.** The first attempt deferred the exit only while the replica was restoring a damaged end. The restarted source was no longer in that state, and still exited. The rule now covers every voter.

**What remains.** The commands do not name a lost block below the first index at risk; `/readyz` counts it. A holder whose stored *boundary* is discarded still exits at once; a plan's source has none.

**Tests.** `DamagedSourceTest`: the case with a restart was an expected failure, and one with a partition of five minutes is new.

**Cost.** A voter with a discarded log exits a round trip later, and stays halted while it reaches at most `f` voters. Not measured.
