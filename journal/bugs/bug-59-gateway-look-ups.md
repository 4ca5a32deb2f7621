# Bug 59, gateways: many look-ups made a gateway unready

**Found by** an independent model tester: with 10,000 concurrent look-ups, `/v1/status` was 503 in 27 of 82 polls.

**Cause.** Callers' reads took all 256 calls that a replica grants a member, so the probe timed out.

**Fix.** Callers' reads queue at the gateway beyond 128 calls, and concurrent proofs of freshness share one. The tester's script then had 200 in all 83 polls.

**Tests.** `ReadLimiterTest`, `CoalescedReadTest`. **Cost.** A balance may wait for two commits instead of one.
