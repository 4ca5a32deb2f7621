# Bug 263: a payment whose token was stored and closed unsent was never paid

**Found by** an independent model tester, who followed the exactly-once recipe with a database that commits the token and then throws.

**How it showed.** After a restart, the retry failed with `isOwnToken()`, which forbids preparing the payment again. It was in the log 0 times.

**Cause.** Closing the submission gives its identifier to an empty instruction with the same writer id, and `isOwnToken` compared only that id.

**Fix.** An empty winner is no earlier attempt. Another writer id for the empty instruction would not have covered those already in the log.

**Test.** `ExactlyOnceRecipeTest.theRetryOfATokenThatWasClosedUnsentMayBePreparedAgain`.

**Cost.** A `submit` of an empty file that is repeated with other bytes reports `conflict` instead of `token_reused`.
