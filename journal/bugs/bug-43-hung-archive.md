# Bug 43: a hung archive went unreported

**Found by** an independent model tester. A hung mount left `/readyz` at 200 and ended all file checks. One stalled S3 connection, or a copy of over 10 s, stopped archiving with a constant gauge. An archive that was late at a start gave exit code 2.

**Cause.** Only exceptions counted as failures. The socket timeout bounds no write, and was too short for a copy. The archiver's own thread set the gauge.

**Fix.** A running replica's archive reads fail after 10 s, and at once while one is overdue, so the checks, the scrub and readers go on and `/readyz` fails. Closing leaves a hung archiver behind. An S3 part has a timeout that doubles, since a fixed one would livelock on a slow link. A copy gets 30 minutes. The gauge follows the open segment. A missing archive gives exit code 1.

**Test.** `FileCheckThreadTest`, `SlowS3ServerTest`, and the two tests of bug 43 in `ArchiveTest`. Each failed without its fix.

**Cost.** Each archive read changes threads. An archive that needs over 10 s for one read counts as failed.
