# Bug 1014: `audit` failed healthy replicas

Fixed. **Found by** an independent model tester, on real processes, in three cases. Each ended with exit code 1, that of a failed audit.

| How it showed | Cause | Fix |
|---|---|---|
| `audit --replica` with a retention period: "did not supply block 1217: OUT_OF_RANGE", or "did not supply the state" | The audit read the horizon once, at its start. The fix of bug 632 covered only segments | Before it fails for missing data, it fetches the horizon again and verifies it. If that has passed the data, the exit code is 2. An audit of files does the same for a base snapshot that was deleted meanwhile |
| `audit --data` after an archived segment was deleted and repaired: damage at its offset 0 | A read had found the loss first, and its hole starts at the position of the read. `SegmentCheck` skipped every segment that ended in a known hole. In the test, the earlier blocks of that segment were not restored either | It skips only a segment that lies wholly in a known hole, and checks the records of any other that lacks its end record |
| `audit --replica` against 0.3.0: `UNIMPLEMENTED` | That release has no `ReadBaseSnapshot` | That answer means "nothing is pruned". It needs no proof, since the audit then starts at the genesis |

| Option | Verdict |
|---|---|
| Skip a segment if its start is readable or in a known hole | Rejected without a run: a truncated segment has a readable start, and a read can find it beyond the cut. The test covers that |
| Take `OUT_OF_RANGE` as the sign of pruning | Rejected: a replica that has lost blocks could avoid every failed audit with it |

**Tests.** `AuditHorizonTest` replays an outdated horizon to an audit, and checks that a forged or absent one still fails it.
`FileChangeTest.repairsAllOfAChangedSegmentThatAReadHasFoundFirst` deletes, truncates and replaces a segment. Both failed before the fix. The assertion about the base snapshot of files was added with the fix, and not run without it.
The tester's three scripts held on real processes, once each. The control of the third cannot run, since 0.3.0 cannot activate protocol version 5.

**Cost.** One more request before an audit fails. After each start, a replica reads the intact part of a truncated segment once more. Neither was measured. No format has changed.

**Not changed.** `archive import` still exits with 1 if pruning overtakes it.
