# Bug 112: a payer's expiry put an invalid time into the payee's feed

**Found by** an independent model tester. An expiry of `9999-12-31T23:59:59-05:00` appeared as `+10000-01-01T04:59:59Z`, so a strict client failed at that page on every resume.

**Cause.** `Instant` prints any year, and RFC 3339 has four digits.

**Fix.** Feeds show a later expiry as `9999-12-31T23:59:59.999Z`. That also covers payments that are already in the log.

**Test.** `GrpcApiTest.reportsAnExpiryAfterTheYear9999AsTheEndOfThatYear`. **Cost.** None.
