# Bug 177: a rebuild took two minutes for each record before a lost block

**Found by** an independent model tester, who upgraded a gateway before its replicas.

**Cause.** A replica of 0.2.0 fails a whole page that reaches a lost block. After that timeout the rebuild took one record, and asked for a page again.

**Fix.** After a failed page it looks up 256 records singly, and twice as many after each further failure in a row.

**Test.** `KeyIndexTest.requestsOnlyOnePageThatEndsInALostBlock`. **Cost.** A page that fails for another reason adds 256 round trips.
