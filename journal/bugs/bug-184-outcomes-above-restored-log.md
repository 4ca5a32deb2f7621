# Bug 184: outcomes above a restored log stopped every replica after a plan

**Found by** the model that fixed bug 182, when it ran that fix's remedy on four real replicas.

**How it showed.** The backups' outcome files had been copied later than their segments. The plan resumed the log, and at the next payment all four exited: "the outcomes of leaf 195 differ from those recorded".

**Cause.** The store kept outcomes above the end of its log, since the same blocks normally return. After a plan, other blocks take those heights.

**Fix.** Opening drops them, unless a snapshot or a detached block shows that the log reached further. Execution computes them again.

**Test.** `DamageTest.dropsTheOutcomesAboveTheLogOfABackup` failed before the fix.

**Cost.** None.
