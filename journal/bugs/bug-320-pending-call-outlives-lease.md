# Bug 320: a pending call outlived the lease

**Found by** an independent model tester, as a lead. On four replicas, a follower whose page was requested before an outage delivered a discarded payment 61 s after that log's last commit.

**Cause.** The [lease](bug-136-client-believes-holders.md) was compared with the start of a call. Pages, retries and submissions have no timeout, so they stayed covered for ever. A new submission needed no lease at any age.

**Fix.** It is compared with the arrival of each page or submission result, and with the start of each attempt of a read. A new submission needs it from 30 s after its first sending.
Counting from a proof's arrival was rejected by reasoning: a holder can deliver an old nonce's proof at any time.

**Test.** `DiscardedAnswerTest.aPendingCallTakesNoAnswerAfterTheLeaseHasEnded`, whose five kinds of call all failed before.

**Cost.** A receipt that takes over 30 s may wait for one more commit. While every commit takes over 30 s, a client gets no page or receipt. With the default timeout it could not connect then either.
