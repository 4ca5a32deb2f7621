# Bug 1117: a damaged source exited before its history was copied

Open for a source that restarts, or is cut off for two minutes. **Found by** an independent model tester, against the first fix of [bug 1027](bug-1027-plan-drops-blocks-below-lost-one.md), whose entry has the cause, the fix and the wrong guesses. The tester's script, with a shorter pause, held.

**What remains.** The source knows only from memory that peers are copying from it. After it exits, its directory has the only copy of the rest. The commands also do not name the lost block below the first index at risk.

**Tests.** `DamagedSourceTest`, whose case with a restart is expected to fail.
