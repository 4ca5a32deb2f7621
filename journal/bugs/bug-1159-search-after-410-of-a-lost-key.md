# Bug 1159: the documented search after a 410 could pay twice if the key was only possibly lost

The advice is corrected. **Found by** an independent model tester, on real processes. A gateway with a gap refused a retry, the search did not find the key, and the caller paid under a new one. A paused gateway with all keys then paid the first request.

**Cause.** The docs and the 410 said that no request can use such a key any more. That holds for a cutoff, which is ordered, and not for a gap, which is one table's.

**Fix.** A look-up's 410 says whether the key is below the cutoff. Otherwise the caller must wait for the request's expiry, as after a 404.

**A wrong guess.** This file said that callers who follow the advice of 0.4.0 can still pay twice. That release's docs require the expiry too, and forbid a new key for a lost one. Only the text of its 410 omitted that, and an upgrade replaces it.

**Can the gateway prevent it?** It cannot tell that the new key is for the same trade, so it could only stop the first request. That may wait in the socket of a paused gateway, where nothing shows its age.

| Option | Verdict |
|---|---|
| Order a record that bars each refused key | It works. But every look-up of an unknown key would write to the log and use the key up, also one before the first request. An archive's outage would void every key that was tried during it |
| Make one table's gap bind all later writers | The refusals would never end, even with the keys found |
| Drop a request that has waited too long | A paused process cannot measure that. The request's `expires_at` does the same in the log |

None was built. The same race follows a 404, and has the same remedy, so a caller who pays under a new key before the expiry can pay twice.

**Refuted in part** by an independent model tester, who had not written this argument:

- "A cutoff is ordered" was false after a recovery plan, and a trade was paid twice. That is [bug 1345](bug-1345-dropped-cutoff-pays-twice.md), now fixed.
- The objections to a barring record apply only if look-ups write it. An explicit call that cancels one key has none of them, and would give a caller without an expiry a safe way to pay under a new key.
  So a fix is possible for callers who would make that call. It is a new feature, and is not built. Until then such a caller must not use a new key.

**Test.** `DatedKeysApiTest.refusesSingleRequestsOverHttp` checks the text for a cutoff, and `WriterRouterTest.doesNotCallAKeyUnusableThatMayOnlyBeLost` that for a gap.
The tester's script follows the earlier advice. A copy that gives the request an expiry, and waits for it, pays the trade once.

**Checked afterwards.** If every 410 names the cutoff, the test for a gap fails.
