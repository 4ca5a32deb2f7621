# Bugs 1386 and 1387: the clock reference in another directory, and after `format`

Both came with the fix of [bug 1371](bug-1371-new-disk-confirms-clock-step.md), and no release has them. **Found by** an independent model tester, on real processes.

| Bug | Symptom | Cause | Fix | Test in `ClockReferenceTest`, which failed before |
|---|---|---|---|---|
| 1386 | Two members of four restarted during a wrong step of 13 days, after the parent of their keys had become read-only. The log took that time | The mark is read from three directories, and the reference only from the selected one | It is read from all three, the selected one first | `aReferenceInAnotherDirectoryOfTheMarkIsUsed` |
| 1387 | Founders corrected their clocks and formatted again. All reported a step, and the log needed three statements of the time instead of two | The reference outlived the log, and an empty log answers no clock query | `format` deletes it | `formatDeletesTheReference` |

**What remains,** as a part of [bug 1373](bug-1373-clock-reference-on-data-volume.md). If the keys move to another parent directory, no configured path leads to the old file, so the restart counts as a reboot.

**Not chosen.** Preferring the newest copy would compare times of the clock that is in doubt. An outdated copy that is selected again only reports a step, until the operators state the time.

**Cost.** Two more small reads at a start. Not measured.
