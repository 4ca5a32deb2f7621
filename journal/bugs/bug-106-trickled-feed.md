# Bug 106: a liar held a follower ever further behind

**Found by** an independent model tester. A replica sent one valid page a second. A feed was 84 s behind after 90 s, and never moved.

**Cause.** Any page counted as progress.

**Fix.** `PageTimer` adds up the caller's waits while the follower is below the floor. Within two timeouts it must get there, or get half of a full page. A slow caller does not wait, so it blames no replica. A follower refreshes the floor every 10 s, since a client may have no other traffic.

**Test.** `SlowTransferTest.aFollowerLeavesAReplicaThatTricklesValidPages` failed before the fix.

**Cost.** One proof of freshness in 10 s for each client that follows. A liar that sends 1 MiB in every two timeouts cannot be told from a slow link, and is not left.
