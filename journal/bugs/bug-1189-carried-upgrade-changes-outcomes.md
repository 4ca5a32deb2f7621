# Bug 1189: a carried retroactive upgrade changed certified outcomes

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1048, on real processes. Two instructions below the plan's first index at risk changed from `accepted` to `refused`.

**Cause.** The upgrade's range began above the state that the term's boundary certifies. That includes the last kept blocks, which the discarded log had executed with the old jar.

**Fix.** A carried upgrade is not retroactive. If its original range includes a kept block, the commands refuse to carry it.
Carrying the original range would serve that case too, at the price of another field in the boundary and in both verifiers.

**Test.** `CarriedChangesTest.aCarriedUpgradeIsNeverRetroactive`, which failed before the fix. `RetroactiveBackupTest` covers the refusal, and `receipt.test.ts` the Node verifier's half.

**A remainder.** An upgrade that only `--record` named has no known range, and was not refused. The check also compared signatures, and ran before `--boundaries` was read.
Now a carried retroactive upgrade needs a boundary that shows it to start above the plan's block. That case of `RetroactiveBackupTest` failed before.

**Cost.** A backup from a stop of execution needs `--give-up-changes`, and another upgrade.

**On real processes,** the tester's unchanged script held in one run: the three instructions that it reads below the first index at risk kept their outcome. Before the fix it had failed in two of three runs, so one pass is weak evidence.
