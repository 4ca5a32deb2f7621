# Bug 1410: the Node `FeedVerifier` kept the boundaries of a page that it rejected

Fixed. **Found by** an independent model tester, with pages of a real cluster. After one forged page, the verifier rejected every genuine one: "a boundary is of another log".
A consumer that failed over to another gateway was stuck until it restarted.

**Cause.** `verifyPage` added a page's boundaries before its other checks. A boundary that a recovery plan has discarded has a valid certificate, so it stayed.

**Fix.** A rejected page leaves the verifier's boundaries and epochs as they were.

**Test.** "keeps no boundary of a rejected page" in `feed.test.ts`, which failed before. The tester's script holds.

**Cost.** The new boundaries of a rejected page are fetched and verified again. A verifier that has accepted a whole page of a discarded log still refuses the resumed log's, which is how its consumer learns of the plan.
