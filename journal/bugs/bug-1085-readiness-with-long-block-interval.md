# Bug 1085: `/readyz` failed on a healthy cluster with a long block interval

Fixed. An independent model tester found it: with `block_interval_ms=6000`, 36 of 40 requests got 503.

**Cause.** The check waited a constant 5 s for a block that is newer than the request.

**Fix.** It waits for four block intervals and round trips if that is longer, as a gateway's probe does.

**Test.** `HealthChecksTest` checks the timeout. The tester's script, `long_block_interval_fails_readyz.py`, shows the failure before the fix.

**Cost.** With a block interval above about 1.2 s, a replica that cannot commit takes longer than 5 s to say so.
