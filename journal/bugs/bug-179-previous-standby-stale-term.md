# Bug 179: a standby of 0.2.0 stayed ready, but timed out look-ups

**How it ended.** Gateways no longer run beside 0.2.0, so this fix is deleted. See [bundle-revocation.md](../bundle-revocation.md).

**Found by** an independent model tester, who attacked the fix of bug 121. It showed after the upgraded writer's first rejection.

**Cause.** The writer announced a new term, but kept answering pings. The standby stayed in the earlier term, which it could no longer confirm.

**Fix.** Such a writer refuses the pings of 0.2.0. The standby then reads the announcement, and exits.

**Test.** `PeerServiceTest`. **Cost.** The member has fewer gateways until it upgrades them.
