# Bug 1124: lowering `epoch_duration_ms` blocked a failover for hours

Fixed from protocol version 5 on. **Found by** an independent model tester, on real processes. After one switch and a change from a day to an hour, the next switch was refused for 4 h 45 min.

**Cause.** A token bucket stores the time at which it is full again. That time was computed with the old interval, and then compared with five new ones.

**Fix.** A record that changes the duration refills all buckets. A quorum signs it, so no member gains records by itself. Version 4 keeps the old rule, since it decides which blocks are valid.

**Test.** `MemberRecordTest.aShorterEpochDurationDoesNotUseUpTheLimitOfSwitches`, which failed before the fix.

**Cost.** None.
