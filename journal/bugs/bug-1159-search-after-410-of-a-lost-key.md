# Bug 1159: the documented search after a 410 could pay twice if the key was only possibly lost

The advice is corrected. **Found by** an independent model tester, on real processes. A gateway with a gap refused a retry, the search did not find the key, and the caller paid under a new one. A paused gateway with all keys then paid the first request.

**Cause.** The docs and the 410 said that no request can use such a key any more. That holds for a cutoff, which is ordered, and not for a gap, which is one table's.

**Fix.** A look-up's 410 says whether the key is below the cutoff. Otherwise the caller must wait for the request's expiry, as after a 404.

**What remains.** A caller that follows the advice of 0.4.0 can still pay twice. Ordering a record that bars each refused key would prevent that, but also the retry once the keys are found. It was not built.

**Test.** `DatedKeysApiTest.refusesSingleRequestsOverHttp` checks the text for a cutoff, and `WriterRouterTest.doesNotCallAKeyUnusableThatMayOnlyBeLost` that for a gap.
The tester's script follows the earlier advice. A copy that gives the request an expiry, and waits for it, pays the trade once.
