# Bug 288: a feed that spanned a recovery plan reported unfunded payments as settled

**Found by** an independent model tester, who tried to break the fix of bug 270.

**Cause.** A feed took a page from the discarded log, and the outcomes at its indexes from the resumed one.

**Fix.** `PaymentReader`, which feeds and statements use, fails once the log's term has changed. So does the feed of the whole log, for its times.

**Test.** `RecoveryPlanRequestTest.deliversNoOutcomeFromAnotherTermInAFeed`.

**Cost.** Every plan ends the open feeds. A program then needs a new `PaymentReader`.
