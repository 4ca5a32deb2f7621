# Bug 1235: a plan ran the jar that a retroactive upgrade had replaced

**Fixed by a refusal;** no release has it. **Found by** an independent model tester of the fix of [bug 1189](bug-1189-carried-upgrade-changes-outcomes.md), on real processes.

**Symptom.** After the backups, an upgrade's migration failed, and a retroactive upgrade repaired that. A plan carried both records, and execution stopped on every replica. The documented repair then changed a certified outcome.
A faulty migration that did not throw ran silently.

**Cause.** A carried upgrade is not retroactive, so each carried record was applied by its own jar, also where the discarded log had used the later one.

**Fix.** The commands refuse to carry a governance record whose boundary is in the range of a carried retroactive upgrade. A record whose state was certified before that range is carried as before.

| Considered, not built | Why |
|---|---|
| Always skip the jar before a retroactive one | Its migration may have been certified, and the later jar then expects it |
| Carry each upgrade's range | It would need no refusal, but changes the boundary's format, execution and both verifiers |

**Test.** `CarriedChangesTest.anUpgradeThatARetroactiveOneHasReplacedIsNotCarried`.

**Cost.** Such a backup needs `--give-up-changes`, which also drops the later changes until they are repeated.

**On real processes,** the tester's script for the throwing migration now stops at that refusal of `propose`. The other two scripts were not run again.
