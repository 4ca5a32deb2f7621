# Bugs 731 and 732: pruning locked a member out of paying

A gateway whose table lacked a pruned record never became the writer. That happened with default settings when the only disk was lost, since the
checkpoints were on it, and when a killed writer stayed down for a period.

| Option | Result |
|---|---|
| Require `--checkpoints` | A gateway cannot tell that it is another disk, and it does nothing for the long outage |
| Write the table into the log in each period | Every replica would store 50 B for each undated key of every member, again and again. Nothing for the long outage |
| Order a cutoff, and refuse undated keys from then on | Cannot be undone when a complete table turns up a minute later. A member that sends only pacs.008 has no dated keys, and stays locked out |
| Date a pacs.008 by its settlement date | A bank that corrects the date of a paid transaction would pay twice |
| The table records its gap, and accepts only keys that cannot be in it (chosen) | Refusing is always safe, so it needs no agreement and ends when the keys are found |

Two sorts of key cannot be in the gap: those dated after it, and those with a random prefix that was drawn after it. The prefix needs no clock and fits a UETR.

**A wrong assumption.** "No lost key is dated more than five minutes after the horizon" was false: the writer also accepted a key that its own clock confirmed. Now only the log's time
counts. The price is that dated keys are refused while a quorum of replicas is over five minutes slow. `KeyCutoffTest.refusesAKeyFromTheFutureUnlessItIsPaid` pinned the old rule and now pins this one.
The test of a changed checkpoint pinned "does not become the writer", and now asserts 410 for the retry, and then its first answer once a complete gateway has started.

Releases before 0.4.0 checked no date at all. That was first only documented, but a retry could pay twice, so a cluster founded before protocol version 4 trusts only the prefix.

**Bug 732.** One pruned key failed a whole `/v1/payment-states` request. It is now listed in `outcome_unknown_keys`.

**Tests.** `KeyGapTest`, `RetentionCommandsTest.aMemberThatHasLostPrunedKeysPaysAgainAndPaysNoRetryTwice` and `.aWipedGatewayRecoversFromItsCheckpoint`.
