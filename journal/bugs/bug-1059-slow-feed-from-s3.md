# Bug 1059: a feed was read from S3 more slowly than the log grew

Open. **Found by** an independent model tester, on 0.4.0. The stall on many expiries has another cause, and its own file.

**Symptom.** With an S3 server that answers after 20 ms, `feed --from 0` printed 204 to 422 of about 1,650 lines in 120 s, with about 3,500 requests.

**Cause.** `EventFile` asked for the file's size before each frame. On S3 that is a request, and it evicts the object's cached pages, so each frame cost a HEAD and a GET.

**Test.** `ArchivedEventsTest`.
