# Bug 1059: a feed was read from S3 more slowly than the log grew

**Found by** an independent model tester, on 0.4.0. The stall on many expiries has another cause, and its own file.

**Symptom.** With an S3 server that answers after 20 ms, `feed --from 0` printed 204 to 422 of about 1,650 lines in 120 s, with about 3,500 requests.

**Cause.** `EventFile` asked for the file's size before each frame. On S3 that is a request, and it evicts the object's cached pages, so each frame cost a HEAD and a GET.

**Fix.** It no longer asks. The size only bounded a damaged offset, which a constant does too: a read past the end returns nothing.

**Test.** `ArchivedEventsTest` failed before the fix. `feed_from_s3_slower_than_log.py` holds unchanged, but with 0 requests, because the archiver's comparison had filled the cache.
A copy that restarts the replicas once more before the read took 3 s and 2 requests for 1,645 lines. Each ran once.

**Cost.** None is known. Not measured: event files that exceed the cache of 32 MiB, and several readers at once.
