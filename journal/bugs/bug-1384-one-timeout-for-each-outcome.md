# Bug 1384: `submit --wait-outcome` waited one timeout for each instruction

**Found by** an independent model tester, who saw it once on real processes. With execution stopped, a run of 20 files with `--timeout-s 15` lasted over 200 s.

**Cause.** Each outcome is a read with its own timeout, and the command makes them in turn.

**Fix.** After an outcome has timed out, the command reports the remaining instructions as saved with an unknown outcome. One deadline for the whole run was not chosen, since a long run whose reads all succeed would then fail.

**Test.** `OutcomeTimeoutTest` failed before the fix, after three timeouts.

**Cost.** If execution resumes just then, the later outcomes need another run of the command. Not measured.
