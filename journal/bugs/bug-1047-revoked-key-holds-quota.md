# Bug 1047: a revoked client key kept its member from paying

Fixed. An independent model tester found it. The thief of a key opened 16 idle `Submit` calls on each replica. They stayed open after the revocation, so the member's new key could open none.

**Cause.** A call was authorised only when it opened. Only `Follow` checked again, and only once its reader was ready.

**Fix.** The interceptor checks its open calls at each change of the configuration, and each call before every response. A call of a revoked key ends with `UNAUTHENTICATED`. Its handler is cancelled and its quota released at once,
without waiting for that status to leave, which a caller that reads nothing could prevent. The separate check in `Follow` is deleted.

**Test.** `OpenCallsTest.revocationEndsEachCallOfTheKeyAndReleasesItsQuota`, with idle unary calls, `Submit` calls and a follower that reads nothing. It was written with the fix; the tester's script shows the failure before it.

**Cost.** Not measured. A receipt that is still due on a call of the revoked key is not sent. A retry of its token with the new key gets it.
