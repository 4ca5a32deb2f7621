# Bug 1251: an audit reported the segments below an adopted horizon as damage

Fixed. **Found by** an independent model tester, on real processes and without a control.

**Symptom.** After the restore of a backup, `audit --archive` exited with 1 for offset 0 of `00000000.log`, although every block above the horizon was intact.

**Cause.** The abandoned log had pruned those segments. The restored one took a peer's horizon, which releases no segment, so readers expected them.

**Fix.** In a pruned log, absent segments before the first one are not damage. A block that needs them still fails.

**Test.** `PruningTest.anArchiveWithoutTheSegmentsBelowAnAdoptedHorizonIsNotDamaged` failed before the fix.

**Cost.** An audit no longer reports the loss of leading segments that hold no retained block.
