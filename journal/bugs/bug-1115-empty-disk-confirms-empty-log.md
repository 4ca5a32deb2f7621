# Bug 1115: an emptied disk let three formatted ones start a second log

**Found by** an independent model tester, against the first fix of [bug 1026](bug-1026-formatted-hosts-fork.md).

**Cause.** Stale disks answer roll calls, so one completed the signature of all validators for the genesis.

**Fix.** A stale disk that knows no certificate of tier 2 does not answer. The tester's script held.

**Test.** `FormattedDiskTest.anEmptyDiskDoesNotConfirmThatTheLogIsEmpty`.

**Cost.** A founder that has skipped `format` blocks the founding until it formats.
