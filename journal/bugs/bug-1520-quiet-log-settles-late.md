# Bug 1520: a quiet log settled 14 times slower than it saved

Fixed from protocol version 6. **Found by** an independent model tester.

**Symptom.** At two instructions a second, a receipt took 65 ms and its certified outcome 923 ms. Balance reads waited as long.

**Cause.** Only every fourth block had a state digest. Nothing that an outcome needs counted as work, so the blocks up to that height, the block that names the state and the block that commits it each waited for the idle interval of 350 ms.
A replica reported an executed state only with its next vote.

**Fix.** [Each small block has a digest, and new outcomes count as work](../prompt-outcomes.md). Under version 5 the wait for the fourth block remains.

**Test.** `CommitPathTest.aQuietLogCertifiesAnOutcomeWithin170MsOfTheReceiptAndThenIdles`.
