# Bug 622: a hub sent a report for each repeated vote

An independent model tester found it before a release.

**Cause.** A report has one vote for each member, so a member's second vote flushes it. A liar that repeated its vote made a correct hub send the leader and up to six collectors one message each time.

**Fix.** A hub takes a member's votes only in ascending height, and only for the last six blocks that it has forwarded. Statuses were already limited to one report in 5 ms.

**Test.** `HubTest.aHubReportsARepeatedVoteOnce` counted 829 reported votes instead of 441.
