# Bug 190: several jumps of the log's time expired a key

**Found by** an independent model tester, in the fix of [bug 6](bug-06-clock-step.md).

**How it showed.** Replicas started 14, 28 and 42 h ahead, and were corrected. A restarted gateway with a right clock paid a two-minute-old key again.

**Cause.** `RetentionClock` looked for one jump of half the difference between the log and the host. It found none, and took the host for slow.

**Fix.** Any jump of over two minutes that a probe meets now counts, and the probes are a sixteenth of that difference apart.
They are at least 1/160 of the retention apart, nine minutes by default. Jumps that all fall between probes still shorten the retention by their sum.

**Tests.** `RetentionClockTest.keepsAKeyThroughSeveralJumps` and `.keepsAKeyThroughAJumpThatIsSmallerThanTheHostsError` fail without the fix.
`.keepsAKeyForItsLastMinuteAfterAShortJump` is expected to fail.

**Cost.** A slow host can keep keys longer after shorter outages than before.
