# Bug 27: a follower's checkpoint went back, and a statement showed money too early

**Found by** independent model testers. A follower that moved to a cut-off replica got a checkpoint 43 blocks older. A statement as of an index before its member joined showed the opening balance.

**Cause.** The floor bounds only the log size, which is equal across empty blocks. `StatementReader` took back transfers, but not the opening of accounts.

**Fix.** The follower stamps such a page with its own later checkpoint, which covers the same entries. Refusing the page would have cost a failover for no gain. A statement has balances of 0 below the index at which the member joined. A record takes no index, so an earlier time that resolves to that very index is refused.

**Test.** `ReadTest.followerKeepsItsCheckpointAtAReplicaThatIsCutOff` and `ReconciliationCommandsTest.aMemberHasNoMoneyBeforeItJoins` failed before the fix.

**Cost.** None.
