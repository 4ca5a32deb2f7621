# Bug 1367: a liar's term notice stopped a replica that started on a new disk

Fixed. **Found by** an independent model tester, on real processes: three of three new disks exited after 16 internal restarts. It needs a recovery plan that has discarded a boundary.

**Cause.** As in [bug 1366](bug-1366-verifiers-accept-mixed-chain.md), the same keys verify the discarded boundary and the resumed log's next one. `TermExchange` adopted such a pair, and the replica then restarted to drop it.
If both had a governance record with one number, it crashed instead.

**Fix.** The comparison ends at a boundary that `EpochChain.isMixed` finds to be of another log. The sender is not reported, since a correct one can meet a discarded epoch of the receiver. `RetainedBoundaries` stores no mixed chain.

**Test.** `DiscardedLogTest.aNoticeWithBoundariesOfTwoLogsDoesNotRestartANewDisk`, which ended with that crash before the fix. `RetainedBoundariesTest` fails without the change to that class. The tester's script was not rerun.

**What remains,** by reading. A stalled replica also fetches boundaries through the client API, where a discarded one still costs a restart. Two worse cases were [bug 1411](bug-1411-discarded-term-stops-new-disk.md) and [bug 1412](bug-1412-discarded-boundaries-refuse-new-keys.md). Two records with one number from a plan of release 0.2.0 have one term, so a notice with both still crashes it.
