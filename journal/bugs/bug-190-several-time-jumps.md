# Bug 190: several jumps of the log's time expired a key

**How it ended.** The search for jumps is deleted, because no clock decides what is paid. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester, in the fix of [bug 6](bug-06-clock-step.md).

**How it showed.** Replicas started 14, 28 and 42 h ahead, and were corrected. A restarted gateway with a right clock paid a two-minute-old key again.

**Cause.** `RetentionClock` looked for one jump of half the difference between the log and the host. It found none, and took the host for slow.

**First fix.** Any jump of over two minutes that a probe met counted. The probes were at least nine minutes apart by default, so jumps between them still shortened the retention by their sum.

**Fix.** The probes are two minutes apart, so each such jump contains one. They cover only the log's last retention: if that has no jump, every earlier key has truly lasted so long.
After a jump, keys expire by the host's time, no longer two minutes ahead of it.
Smaller steps are within the error that replicas tolerate in a block's time, and belong to [bug 6](bug-06-clock-step.md#why-a-gateway-cannot-do-better).

**Tests.** In `RetentionClockTest`: `keepsAKeyThroughSeveralJumps`, `keepsAKeyThroughAJumpThatIsSmallerThanTheHostsError`,
`keepsAKeyForItsLastMinuteAfterAShortJump` and `findsTheSmallestJumpAnywhereInTheRetention`.

**Cost.** A slow host can keep keys longer after shorter outages than before. One that is over two minutes behind the log starts after up to 720 reads for each day of the retention, 128 at a time, instead of 180 in all.
