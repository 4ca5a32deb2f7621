# Bug 410: a commit vote above the stored last vote

**Fixed.**

**Found by** the [message fuzzer](../message-fuzzer.md), in one of 160 seeds, as a violation of `SyncedBeforeSent`.

**Cause.** A commit vote is not stored as the last vote, so it must not rank above that. The rule checked only that the certified proposal is an ancestor of the last vote's.
That implies the rank while at most `f` validators lie. Three liars of a committee of four certified an old batch in round 2^24, and the fourth member signed at that rank.
Its disk then lacked any record of a vote that high. The log's order was not at risk, since it does not rest on committees.

**Wrong guess.** We first blamed the simulator, for taking a relayed forgery for the relay's own signature. A check for that changed nothing.

**Fix.** `SafetyRules.tryCommitVote` compares the ranks. **Test.** `SafetyRulesTest.noCommitVoteRanksAboveTheLastVote`, which failed before. **Cost.** None.
